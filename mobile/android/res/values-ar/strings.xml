<resources>
  <string name="running">يمرّر Kestrel الدفعات</string>
  <string name="starting">جارٍ التشغيل…</string>
  <string name="failed">تعذّر تشغيل Kestrel على هذا الهاتف. اعرض هذه الشاشة في كشك الوكالة.</string>
</resources>
