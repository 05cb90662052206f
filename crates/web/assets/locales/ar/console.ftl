console-title = لوحة كستريل
role-ledger = سجل كستريل
role-agency = وكالة كستريل
role-registrar = كشك كستريل
role-gateway = بوابة كستريل
tab-overview = نظرة عامة
tab-grants = المنح
tab-enrol = التسجيل
agency = الوكالة
notice-equivocation = إنذار: وقّع السجل نقطتي تثبيت برقم واحد. لن يصبح أي شيء آخر نهائيًا حتى تعيّن الهيئة مفتاحًا جديدًا للسجل.
notice-catching-up = لم يلحق هذا الجهاز بجهاز آخر بعد، لذا لا يعرض أرقامًا.
notice-no-uplink = لا يتصل هذا الجهاز بالسجل. لن يصبح أي شيء نهائيًا هنا ما لم يتصل به جهاز مجاور.
notice-awaits-gateways = لا يمكن أن يصبح أي شيء نهائيًا. أُعيد تشغيل السجل وليس له موثّقون، وهو ينتظر بوابة منقطعة. أبلغ مشغّله.
notice-awaits-notaries = لا يمكن أن يصبح أي شيء نهائيًا. لا يجيب عدد كافٍ من موثّقي السجل. أبلغ مشغّله.
notice-behind = لا يمكن أن يصبح أي شيء نهائيًا. فقدت قاعدة بيانات السجل نقاط تثبيت، ويجب أن تستعيدها أولًا.
notice-unavailable = لا يمكن أن يصبح أي شيء نهائيًا. قاعدة بيانات السجل لا تجيب. أبلغ مشغّله.
notice-disk-full = لا يمكن أن يصبح أي شيء نهائيًا. قرص السجل ممتلئ. أبلغ مشغّله.
notice-replaced = لم يعد هذا السجل يوقّع، لأن الهيئة عيّنت مفتاحًا جديدًا للسجل.
notice-absent-notaries = هؤلاء الموثّقون لا يجيبون: { $hosts }.

## Money

issued = المال المُصدَر
checkpoint = نقطة التثبيت { $number }
settled = مُسوّى
settled-means = في حسابات الناس، ونهائي
provisional = مؤقت
provisional-means = في حسابات الناس، وليس نهائيًا بعد
unclaimed = غير مستلَم
unclaimed-means = أُرسل، ولم يستلمه أي هاتف
forfeited = مُصادَر
forfeited-means = وصل بعد فوات الأوان لدفعة مرفوضة
reserve = احتياطي الوكالة
reserve-means = أُصدر، ولم يُصرف

## Standings

standings = حسابات عليها تحذير
column-address = العنوان
column-standing = السبب
no-flagged-accounts = لا يُعرف أي حساب.
standings-mean = ينتظر الباعة حتى تصبح دفعات الحساب الذي عليه تحذير نهائية. عليها تحذير: { $flagged }. سُوِّي وضعها: { $cleared }.
standing-good = على وشك تسوية وضعه
standing-conflict = استُخدم على هاتفين ولم يُسوَّ وضعه بعد
standing-arrears = عليه مال عن دفعة مرفوضة
standing-cheat = استلم دفعة واحدة مرتين
standing-closed = أغلقته الوكالة

## Gateways

gateways = البوابات
linked = متصلة الآن
minutes-ago =
    { $minutes ->
        [0] انقطعت قبل لحظات
        [one] قبل دقيقة
        [two] قبل دقيقتين
        [few] قبل { $minutes } دقائق
       *[other] قبل { $minutes } دقيقة
    }
hours-ago =
    { $hours ->
        [two] قبل ساعتين
        [few] قبل { $hours } ساعات
       *[other] قبل { $hours } ساعة
    }
no-gateways = لا يُعرف هنا أي اتصال بين بوابة والسجل.
backlog-means = المتراكم هو الكتل التي لم تكن نهائية في البوابة عند آخر اتصال.
own-uplink = هذا اتصال هذا الجهاز وحده بالسجل. لوحة السجل تعرض كل البوابات.

## Tables

column-gateway = البوابة
column-contact = آخر اتصال
column-backlog = المتراكم
column-signer = وقّع مرتين
column-verdict = الحالة
column-rejected = الدفعات
column-owed = المستحق
column-repaid = المسدَّد
column-payable = للدفع
column-payment = الدفعة
column-account = الحساب
column-taken = استلم
column-recovered = المسترد
column-line = السطر
column-fault = الخطأ
column-programme = البرنامج
column-mint = الإصدارات السابقة
column-date = التاريخ
column-grants = المنح
column-amount = المبلغ

## Double spends

double-spends = الإنفاق المزدوج
no-double-spends = لا توجد حالة معروفة.
losses-total = ما زال { $lost } مستحقًا عن الدفعات الخاسرة. وقد دُفع { $repaid } من جديد.
above-caps = يزيد { $above } آخر على ما كانت تملكه الحسابات فعلًا. يحتاج دفعه إلى اعتماد كل دفعة.
spend-title = إنفاق مزدوج بمبلغ { $lost }
spend-can-flip = لم يحسم السجل بعد. قد تنقلب النتيجة.
where-it-went = أين ذهب المال
signed-twice = وقّع مرتين
fate-won = وصله المال
fate-owed = له { $owed }
fate-repaid = دُفع له من جديد
fate-written-off = من قبل الترقية
goes-on = ويستمر
who-lost = من خسر وكم
nobody-lost = لا يُعرف أن أحدًا خسر شيئًا.
loss-means = من أنفق المال الفاسد صار مدينًا بتلك الدفعة بدوره، ويسددها حين يصله ماله.
proof = الدليل
proof-means = وقّع مفتاح واحد هذه الكتل المختلفة، وكلها بالرقم { $seq }. يمكن لأي شخص التحقق بالأمر «kestrel audit».
branch-won = الرابحة
branch-lost = الخاسرة
branch-waiting = تنتظر ما قبلها
pays = تدفع { $amount } إلى
pays-nobody = لا تدفع لأحد
fact-block = الكتلة
fact-signed = موضع التوقيع
fact-signature = التوقيع
fact-aggregate = التوقيع المجمّع
fact-account = الحساب
fact-registrar = سجّله
fact-key = المفتاح العام
proof-checkpoint = تحقق السجل من توقيعها، وثبّتها في نقطة تثبيت.
proof-far = التوقيع على كتلة لاحقة بعيدة في هذا الفرع.

## Forfeits

forfeits = المبالغ المصادَرة
no-forfeits = لم يُصادَر شيء.
forfeit-payer = الدافع
forfeit-payee = المستفيد المقصود
forfeits-means = رفض السجل هذه الدفعات قبل وصول مال الدافع. ثم أُخذ ذلك المال من الدافع، وليس في أي حساب. يدفعه التعويض إلى المستفيد. مجموع الدفعات: { $all }.

## Export

export = التصدير
export-postings = القيود، CSV
export-losses = الخسائر، CSV
export-forfeits = المصادَرات، CSV
export-means = للمدقق، يضيف الأمر «kestrel export» الأدلة.

## Minting and grants

mint = أصدِر
mint-amount = المبلغ المراد إصداره
mint-name = اسم هذا الإصدار
mint-name-means = مرجع المتبرع مثلًا. الاسم الواحد لا يُصدر مرتين.
mint-confirm = إصدار { $amount }؟ لا يمكن التراجع.
minted = تم إصدار { $amount }.
mint-unsaved = لم يصل إلى جهاز آخر بعد. سيُرسل تلقائيًا.
minted-before = سبق إصدار { $amount } بهذا الاسم. لم يُصدر شيء جديد.
mint-anyway = إنه مال جديد: أصدِره
name-unknown = اسمه غير محفوظ على هذا الجهاز
programmes = البرامج
choose-programme = اختر برنامجًا، أو أنشئه أولًا
new-programme = برنامج جديد
new-programme-means = أنشئ برنامجًا لكل جولة من المنح، مثل «غذاء أيار».
began = هل دفع لأحد قبل ترقية Kestrel؟
began-after = لا، إنه جديد
began-before = نعم، أو لست متأكدًا
create = أنشئ
create-anyway = إنه برنامج آخر: أنشئه
created = تم إنشاؤه واختياره للدفع.
created-before = هذا البرنامج موجود من قبل، وقد اختير للدفع.
pay-grants = دفع المنح
programme = البرنامج
programme-means = البرنامج يدفع لكل حساب مرة واحدة. اختر البرنامج نفسه للمتابعة بعد انقطاع.
file = الملف
file-means = ملف CSV فيه العمود «address»، والعمود «amount» (12.50) أو «cents» (1250).
file-changed = تغيّر الملف بعد أن اخترته. اختره من جديد.
read-cents = قُرئ من العمودين «{ $address }» و«{ $amount }». الرقم 1250 يدفع 12.50.
read-units = قُرئ من العمودين «{ $address }» و«{ $amount }». الرقم 1250 يدفع 1,250.00.
spread = الأصغر { $smallest }، والوسيط { $median }، والأكبر { $largest }.
warning-no-rows = ليس في الملف أسطر.
warning-ignored-column = العمود «{ $column }» لا يُقرأ.
warning-note = أُهملت لأنها ملاحظات بلا عنوان أو مبلغ. الأسطر: { $lines }
warning-exponent = ربما قرّب برنامج الجداول المبالغ المكتوبة مثل 1.25E+05. الأسطر: { $lines }
warning-large = عشرة أضعاف المبلغ المعتاد في هذا الملف أو أكثر. الأسطر: { $lines }
warning-small = عُشر المبلغ المعتاد في هذا الملف أو أقل. الأسطر: { $lines }
warning-shared-account = عدة أسطر تدفع للحساب نفسه. الأسطر: { $lines }
warning-repeat = دفع برنامج آخر المبالغ نفسها لمعظم هذه الحسابات خلال الأسبوع الأخير. هل هذه جولة جديدة حقًا؟
check = افحصه أولًا
due = للدفع
paid-before = دُفع سابقًا
faults = فيها أخطاء
faults-means = مستبعدة
fault-columns = عدد أعمدته يخالف السطر الذي يسمّيها.
fault-quote = علامة اقتباس لم تُغلق، فقُرئت الأسطر التالية جزءًا من هذا السطر. ولن تُدفع هي أيضًا.
fault-address = هذا ليس عنوانًا.
fault-amount = يجب أن يكون المبلغ رقمًا فوق الصفر، بلا أجزاء من السنت.
fault-ambiguous-amount = للمبلغ معنيان محتملان. اكتبه بلا فاصل آلاف، وبمنزلتين عشريتين على الأكثر تحت «amount»، وعددًا صحيحًا مجردًا تحت «cents».
fault-currency = عملته تخالف عملة السطر { $line }.
fault-total = هذا المجموع لا يساوي مجموع الأسطر فوقه. ربما نقص سطر أو كان خاطئًا.
fault-above-header = يقع فوق السطر الذي يسمّي الأعمدة. انقل ذلك السطر إلى الأعلى.
fault-own-address = هذا عنوان الوكالة نفسها.
fault-paid-before = موقوف: سبق أن دفع هذا البرنامج لهذا الحساب { $amount }.
fault-paid-before-upgrade = موقوف: دُفع لهذا الحساب قبل الترقية، وربما من هذا البرنامج.
fault-paid-other-account = موقوف: سبق أن دفع هذا البرنامج { $amount } لحساب مغلق ورثه هذا الحساب، أو لوريث هذا الحساب.
fault-heir-listed = موقوف: هذا الحساب مغلق، والسطر { $line } يخص وريثه.
confirm-row = ادفع هذا السطر أيضًا
confirm-rows = افحص من جديد مع الأسطر المحددة
fault-duplicate = تكرار للسطر { $line }.
fault-unknown-payee = غير مسجّل، أو لم يتصل كشكه بالسجل منذ تسجيله.
fault-changed = سبق أن دفع له هذا البرنامج مبلغًا مختلفًا.
fault-rejected = رُفضت دفعته: وقّع مفتاح الوكالة على جهازين.
fault-unfunded = دُفع من مال استلمته الوكالة ثم رُفض.
fault-void-voucher = لم يُعرف إلا بعد إغلاق كشكه. سجّل صاحبه من جديد بمفتاح جديد.
fault-send-arrived = وصلت تلك الدفعة، فما نقص منها دَين على دافعها.
problem-list-of-losses = لا يمكن دفع قائمة الخسائر أو المصادرات كمنح. استخدم صفحة التعويض.
more-faults = هناك المزيد. الأمر «kestrel grants» يعرضها كلها.
short = ينقص الوكالة { $amount }. أصدِر أولًا ثم افحص من جديد.
nothing-due = لا شيء للدفع.
nothing-payable = لا يمكن دفع شيء: كل سطر غير مدفوع فيه خطأ أو موقوف.
pay-all = ادفع { $amount }
pay-sound = ادفع { $amount } واستبعد الأخطاء
progress-signed = وُقّع: { $done } من { $due }
progress-saved = حُفظ على جهاز ثانٍ: { $done } من { $due }
all-paid = دُفعت كلها وحُفظت.
interrupted = حدث انقطاع. افحص الملف من جديد وادفع الباقي: لن يُدفع لأحد مرتين.

## Closing

tab-closings = إغلاق الحسابات
close-title = إغلاق حساب
close-means = يوقف هذا الهاتف المفقود أو المسروق نهائيًا. يذهب مال الحساب، وكل ما يُدفع له لاحقًا، إلى وريثه.
close-account = العنوان المراد إغلاقه
close-heir = عنوان الوريث
close-heir-means = العنوان الجديد لصاحب الحساب. تأكد منه مع صاحبه بوسيلة غير التي جاء بها الطلب.
close-confirm = هل تغلق { $account } نهائيًا وتعطي ماله إلى { $heir }؟
close = أغلقه
closings = الإغلاقات
no-closings = لم يُغلق أي حساب.
column-heir = الوريث
column-forwarded = المحوَّل
closing-closed = مغلق
closing-sent = لم يُغلق بعد. وصل الأمر إلى السجل.
closing-no-uplink = لم يُغلق بعد. يُرسل الأمر حين تتصل هذه العقدة بالسجل.
closing-over-quota = لم يُغلق بعد. نفدت حصة السجل اليومية، ولا يرفعها إلا مشغّله.
closing-lapsed = لم يُغلق. انتهت صلاحية الأمر أو أُغلق حساب الوريث. أصدره من جديد.
problem-own-account = لا يمكن إغلاق حساب الوكالة نفسها.
problem-already-closed = هذا الحساب مغلق من قبل، وله وريث آخر.
problem-bad-heir = يجب أن يكون الوريث حسابًا آخر مفتوحًا لم يسجّله كشك مغلق.
problem-not-enrolled = يجب أن يكون الحسابان مسجَّلين، وأن يكون كشكهما قد اتصل بالسجل بعد ذلك.

## Compensation

tab-compensation = التعويض
debtors = الحسابات المدينة
no-debtors = لا شيء مستحق على أحد.
column-owes-lost = عن دفعات خاسرة
column-owes-short = لم يُمرَّر
debtors-mean = يسدد هاتف المالك الأمين من تلقاء نفسه حين يتصل. وإلى ذلك الحين يتوقف التعويض عند حسابه. لا تغلق إلا حساب غشاش أو من لن يعود. مجموع الحسابات: { $all }.
close-to-agency = أغلقه لصالح الوكالة
compensate = الدفع عن الحسابات المغلقة والمصادرات
budget = الميزانية الكلية
budget-means = أقصى ما تدفعه الوكالة فوق ما ترثه. إن تُركت فارغة فهي واحد في المئة من المال المُصدَر.
approve = دفعات تُسدَّد كاملة
approve-means = لا شيء عادةً. اكتب معرّف كل دفعة قررت سدادها فوق السقف.
column-inherited = الموروث
column-cap = السقف
forfeits-payable = سيُدفع { $amount } من المصادرات.
budget-spent = من الميزانية البالغة { $budget } أُنفق { $spent }، ويأخذ هذا { $cost }.
needs-budget = هذا فوق الميزانية. يحتاج إلى ميزانية كلية قدرها { $amount }.
compensation-unsaved = دُفعت كلها. لم تصل إلى جهاز آخر بعد، وستصل من تلقاء نفسها.
problem-over-budget = صار هذا فوق الميزانية. افحصه من جديد.
problem-not-a-debt = إحدى هذه ليست دفعة مرفوضة من حساب مغلق.

## Enrolling

enrol-title = تسجيل هاتف
enrol-means = لا حاجة إلى الإنترنت. تأكد أولًا أن الشخص ليس له حساب.
public-key = المفتاح العام للهاتف
public-key-means = يطبعه الأمر «kestrel key public». يبقى السر في الهاتف.
open-file = من ملف
enrol = سجّل
voucher-title = أعد هذا إلى الهاتف
enrolled = تم التسجيل.
enrolled-before = هذا المفتاح مسجّل من قبل. هذه قسيمته مرة أخرى.
voucher = القسيمة
voucher-means = يقبلها الهاتف بالأمر «kestrel key accept».
save-voucher = احفظها في ملف

## Errors

problem-catching-up = يجب أن يلحق هذا الجهاز بالسجل أو بجهاز آخر أولًا. حاول بعد ثوانٍ.
problem-bad-key = هذا ليس مفتاحًا عامًا كاملًا. انسخه كله من جديد.
problem-no-header = احفظ الملف بصيغة CSV، وفي أعلاه سطر يسمّي الأعمدة: «address»، و«amount» أو «cents».
problem-no-name = أعطه اسمًا.
problem-long-name = هذا الاسم طويل جدًا.
problem-similar-name = هذا الاسم يشبه اسمًا سابقًا. راجع القائمة أولًا.
problem-ambiguous-columns = عمودان قد يحملان العنوان أو المبلغ أو المرجع. احذف أحدهما أو غيّر اسمه.
problem-name-used = سبق إصدار مبلغ آخر بهذا الاسم. اختر اسمًا جديدًا.
problem-mint-rejected = رُفض الإصدار بهذا الاسم: وقّع مفتاح الوكالة على جهازين.
problem-doubtful = قد يكون هذا إصدارًا جرى قبل الترقية. راجع القائمة أولًا.
problem-faults = صار في الملف أخطاء.
