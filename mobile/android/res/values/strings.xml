<resources>
  <string name="name" translatable="false">Kestrel</string>
  <string name="bird" translatable="false">M3 9l10 4 3-4 3 4 10-4-9 9-2 1 1 7h-6l1-7-2-1z</string>
  <string name="running">Kestrel is passing payments on</string>
  <string name="starting">Starting…</string>
  <string name="failed">Kestrel cannot start on this phone. Show this at an agency kiosk.</string>
</resources>
