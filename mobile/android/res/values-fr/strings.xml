<resources>
  <string name="running">Kestrel transmet les paiements</string>
  <string name="starting">Démarrage…</string>
  <string name="failed">Kestrel ne peut pas démarrer sur ce téléphone. Montrez ceci à un kiosque de l’agence.</string>
</resources>
