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
notice-waiting = ينتظر هذا الجهاز أخبار آخر دفعات الوكالة.
agency-overrule = أوقف الانتظار
agency-overrule-confirm = لا توقف الانتظار إلا إذا لم تكن تلك الدفعات على أي جهاز آخر. وإلا فستُرفض، ويوقّعها هذا الجهاز من جديد.
notice-catching-up = لم يلحق هذا الجهاز بجهاز آخر بعد، لذا لا يعرض أرقامًا.
notice-no-uplink = لا يتصل هذا الجهاز بالسجل. لن يصبح أي شيء نهائيًا هنا ما لم يتصل به جهاز مجاور.
notice-awaits-gateways = لا يمكن أن يصبح أي شيء نهائيًا. أُعيد تشغيل السجل وليس له موثّقون، وهو ينتظر بوابة منقطعة. أبلغ مشغّله.
notice-awaits-notaries = لا يمكن أن يصبح أي شيء نهائيًا. لا يجيب عدد كافٍ من موثّقي السجل. أبلغ مشغّله.
notice-behind = لا يمكن أن يصبح أي شيء نهائيًا. فقدت قاعدة بيانات السجل نقاط تثبيت، ويجب أن تستعيدها أولًا.
notice-unavailable = لا يمكن أن يصبح أي شيء نهائيًا. قاعدة بيانات السجل لا تجيب. أبلغ مشغّله.
notice-disk-full = لا يمكن أن يصبح أي شيء نهائيًا. قرص السجل ممتلئ. أبلغ مشغّله.
notice-replaced = لم يعد هذا السجل يوقّع، لأن الهيئة عيّنت مفتاحًا جديدًا للسجل.
notice-absent-notaries = هؤلاء الموثّقون لا يجيبون: { $hosts }.
notice-waiting-payers = بعض الدفعات تنتظر أموال دافعيها منذ وقت طويل، والمستفيدون منها ينتظرون أيضًا.
waiting-payers = دافعون لم تصل أموالهم
waiting-sends = الدفعات
waiting-sum = المجموع
waiting-hours = ساعات الانتظار
waiting-payers-mean = قد تكون أموالهم في وادٍ منقطع، وقد لا تكون موجودة. إن كانت لن تصل أبدًا فأنهِ الانتظار بالأمر «kestrel settlement force ADDRESS». عندئذ يُرفض نهائيًا ما لا تغطيه أموال الدافع المسوّاة.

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
warning-strangers = منح لحسابات ليست في السجل: { $count }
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
fault-foreign-currency = عملته ليست العملة المسجّلة في الدفاتر. لا يُحوَّل أي مبلغ. إن كانت هي نفسها فاكتب رمزها.
fault-total = هذا المجموع لا يساوي مجموع الأسطر فوقه. ربما نقص سطر أو كان خاطئًا.
fault-above-header = يقع فوق السطر الذي يسمّي الأعمدة. انقل ذلك السطر إلى الأعلى.
fault-own-address = هذا عنوان الوكالة نفسها.
fault-paid-before = موقوف: سبق أن دفع هذا البرنامج لهذا الحساب { $amount }.
fault-paid-before-upgrade = موقوف: دُفع لهذا الحساب قبل الترقية، وربما من هذا البرنامج.
fault-paid-other-account = موقوف: سبق أن دفع هذا البرنامج { $amount } لحساب مغلق ورثه هذا الحساب، أو لوريث هذا الحساب.
fault-heir-listed = موقوف: هذا الحساب مغلق، والسطر { $line } يخص وريثه، أو حسابًا آخر له الوريث نفسه.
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
closing-correcting = لم يُغلق بعد. لم يدوّن السجل هذا التصحيح بعد، وقد يغلق الحساب لصالح الوريث السابق.
closing-no-uplink = لم يُغلق بعد. يُرسل الأمر حين تتصل هذه العقدة بالسجل.
closing-over-quota = لم يُغلق بعد. نفدت حصة السجل اليومية، ولا يرفعها إلا مشغّله.
closing-in-use = لم يُغلق. استُخدم الحساب أو تلقى دفعة بعد أمر الاسترداد، فيحتفظ بماله.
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
contests = بائع يقول إن بيعة لم تُدفع
contests-mean = يستطيع الدافع أن يقول إن دفعة مرفوضة حلّت محلها أخرى. إن قال البائع إنهما بيعتان، فامسح الرمز في صفحة تلك الدفعة في محفظته.
contest-code = رمز البائع
contest-read = اقرأ الرمز
contest-proved = ملاحظات الدافع نفسه تثبت ذلك. البيعات بهذا السعر: { $sales }. الدفعات التي تمت أو ما زالت دَينًا: { $payments }.
contest-unproved = الملاحظات لا تثبت ذلك. البيعات بهذا السعر: { $sales }. الدفعات التي تمت أو ما زالت دَينًا: { $payments }. اسأل الطرفين قبل أن تقرر.
call-contests = قرّر أنها ما زالت دَينًا
uphold-anyway = قرّر أنها ما زالت دَينًا، دون إثبات
contest-signed = وُقّع القرار. يسري حين يجعله السجل نهائيًا.
contest-upheld = عادت دَينًا. يبقى الدافع متأخرًا عن السداد حتى يسددها.
contest-owed = هي دَين أصلًا، ولا تحتاج إلى قرار.
contest-settled = سُدّدت أو سومح فيها أو شُطبت.
column-note-request = البيعة
column-note-time = ساعة الدافع
column-note-words = كلمات الدافع
field-even_if_unproved = حتى دون إثبات
problem-damaged-contest = هذا الرمز ناقص. امسحه أو انسخه كاملًا من جديد.
problem-bad-contest = هذه الدفعة غير معروفة هنا بأنها رُفضت نهائيًا، أو أن دافعها لم يوقّع هذه الملاحظات.
problem-unproved = لم تعد الملاحظات تُظهر بيعات أكثر من الدفعات. اقرأ الرمز من جديد.
write-off = خسائر من قبل الترقية
write-off-means = لا يبيّن السجل هل عوّضت النسخة السابقة هذه الخسائر، فكل منها ينتظر قرارك. أدخل من سجلاتك مجموع ما بقي مستحقًا منها، أو 0 إن عُوّضت. لا يمكن التراجع عن دَين.
column-undecided = بانتظار القرار
rest-made-good = كل الخسائر التي تنتظر القرار قد عُوّضت
field-rest_made_good = كل الخسائر التي تنتظر القرار قد عُوّضت
rest-written-off = شُطبت تلك الخسائر.
decide-typed-first = احفظ المبالغ التي أدخلتها أو امسحها أولًا.
notice-undecided = خسائر من قبل الترقية تنتظر قرارك: { $count }، بمبلغ { $amount }. لا يسددها أحد حتى ذلك الحين.
column-write-off-payer = الدافع
column-payee = المستفيد
column-write-off-lost = الخسارة
column-written-off = المشطوب
column-granted-since = الممنوح منذ ذلك
column-still-owed = ما بقي مستحقًا
reinstated = حُفظت قراراتك.
call-write-off = احفظ هذه القرارات
field-still_owed = ما بقي مستحقًا، بالسنتات
compensation-unsaved = دُفعت كلها. لم تصل إلى جهاز آخر بعد، وستصل من تلقاء نفسها.
problem-closing-waits = لم يُغلق الهاتف القديم لأحد المستفيدين بعد، فقد ينفق سارقٌ حصته. ادفع بعد إغلاقه.
problem-over-budget = صار هذا فوق الميزانية. افحصه من جديد.
problem-not-a-debt = إحدى هذه ليست دفعة مرفوضة من حساب مغلق.

## Enrolling

enrol-title = تسجيل هاتف
enrol-means = اطلب من الشخص أن يريك الرمز على هاتفه. لا يحتاج هذا إلى إنترنت.
public-key = المفتاح العام للهاتف
open-file = من ملف
enrol = سجّل
voucher-title = اعرض هذا على الهاتف
enrolled = تم التسجيل.
enrolled-before = هذا المفتاح مسجّل من قبل. هذه قسيمته مرة أخرى.
details-ignored = لم يُحفظ ما كتبته الآن، وتبقى البيانات الأولى. لتغييرها أبلغ الوكالة.
details-maybe-ignored = إن كان كشك آخر قد سجّل بياناته أولًا فستبقى تلك البيانات. لتغييرها أبلغ الوكالة.
voucher = القسيمة
save-voucher = احفظها في ملف

## Errors

problem-catching-up = يجب أن يلحق هذا الجهاز بالسجل أو بجهاز آخر أولًا. حاول بعد ثوانٍ.
problem-bad-key = هذا ليس مفتاحًا عامًا كاملًا. انسخه كله من جديد.
problem-no-header = احفظ الملف بصيغة CSV، وفي أعلاه سطر يسمّي الأعمدة: «address»، و«amount» أو «cents». لا يجوز أن يتبع هذه الكلمة إلا رمز العملة.
problem-no-name = أعطه اسمًا.
problem-long-name = هذا الاسم طويل جدًا.
problem-similar-name = هذا الاسم يشبه اسمًا سابقًا. راجع القائمة أولًا.
problem-ambiguous-columns = عمودان قد يحملان العنوان أو المبلغ أو المرجع. احذف أحدهما أو غيّر اسمه.
problem-name-used = سبق إصدار مبلغ آخر بهذا الاسم. اختر اسمًا جديدًا.
problem-mint-rejected = رُفض الإصدار بهذا الاسم: وقّع مفتاح الوكالة على جهازين.
problem-doubtful = قد يكون هذا إصدارًا جرى قبل الترقية. راجع القائمة أولًا.
problem-faults = صار في الملف أخطاء.
problem-plan-changed = لم يُدفع شيء: تغيّر المستفيدون أو المبالغ. افحصه مرة أخرى.

## The register

tab-households = الأسر
register = السجل
tally-households = الأسر
tally-people = أفرادها
tally-stalls = الباعة
tally-doubtful = بانتظار قرار
find-title = البحث عن شخص
find = الاسم أو الرقم أو العنوان
find-means = تكفي بداية الاسم والمكان، أو رقم الهوية أو الهاتف كاملًا.
none-found = لم يُعثر على أحد. هل قُرئت آخر قائمة من الكشك؟
more-found = قد يكون هناك المزيد. اكتب جزءًا أطول من الاسم، أو أضف المكان.
open-account = ليس في السجل. اعرض الحساب
column-name = الاسم
column-place = المكان
column-id = رقم الهوية
column-status = الحالة
column-actions = إجراءات
status-ok = سليم
status-doubtful = معلّق حتى يُتخذ قرار
status-excluded = مستبعد
status-replaced = مغلق أو مستبدل
import-title = قراءة قوائم الأكشاك
import-files = قوائم الأكشاك
import-means = لا ضرر من قراءة قائمة مرة أخرى.
import = اقرأها
imported = { $file }. الجديد: { $added }، ومنه بانتظار قرار: { $doubtful }. المعروف سابقًا: { $known }.
imported-damaged = سجلات تلفت في الكشك: { $damaged }. قُرئ كل منها من نسخته الثانية إن كانت سليمة. تحقق من وجود كل أسر الكشك هنا، واستبدل قرصه.
doubtful = التكرارات والهواتف المفقودة
doubtful-means = لا يحصل هؤلاء على منحة حتى تقرر. يُدفع للسجل الأقدم كالمعتاد.
no-doubtful = لا شيء بانتظار قرار.
problem-twin-changed = تشبه هذه الأسرة الآن أسرة أخرى. قارن بينهما أولًا.
problem-now-excluded = استُبعدت تلك الأسرة في هذه الأثناء. راجعها من جديد.
doubt-id-number = رقم الهوية نفسه في سجل أقدم.
doubt-phone = رقم الهاتف نفسه في سجل أقدم.
doubt-name = الاسم والمكان نفسهما في سجل أقدم.
doubt-lost-phone = فقدوا هاتفهم، ولا يطابقهم أي سجل أقدم. ابحث عن الحساب القديم وأغلقه لصالح هذا الحساب.
doubt-closed-kiosk = كشكه مغلق أو انتهت شهادته. ربما أنشأ لص هذا السجل.
doubt-shared-phone = حسابها مغلق، وأموالها تذهب إلى هاتف أسرة أخرى. استبعدها إن كانتا أسرة واحدة.
doubt-says-lost = يقولون إنهم فقدوا هاتفهم. اتصل بالرقم السابق أو زرهم قبل نقل المال.
earlier-record = الهاتف القديم، إن كانتا أسرة واحدة
later-record = الهاتف الجديد، إن كانتا أسرة واحدة
enrolled-at = تاريخ التسجيل: { $time }
choice-replace = هاتف جديد: أوقف القديم
choice-different = أسرتان: ادفع لكلتيهما
choice-pay = اسمح له بالمنح
choice-exclude = استبعده
decided-pay = سيُدفع لـ{ $name }.
decided-exclude = استُبعد { $name }.
detail-name = الاسم
detail-id_number = رقم الهوية
detail-phone = رقم الهاتف
detail-place = القرية أو المخيم
detail-members = عدد الأفراد
detail-members-means = صفر لبائع لا يحصل على منح.
detail-bank = الحساب المصرفي
detail-bank-means = للصرف نقدًا فقط. تصلح المحفظة الهاتفية.
household = الأسرة
household-grants = منحها
not-in-register = هذا الحساب ليس في السجل. اقرأ قائمة كشكه، أو أضف بياناته أدناه.
account-balance = فيه { $amount }، على حد علم الوكالة.
account-unknown = لم يصل الحساب إلى الدفتر، فلا يمكن الدفع له بعد. قد يكون كشكه منقطعًا.
account-closed = الحساب مغلق. يذهب ماله إلى وارثه.
account-void-voucher = لم يُعرف إلا بعد إغلاق كشكه أو نفاد حصته. سجّل صاحبه من جديد بمفتاح جديد.
replaces = يحل محل
no-grants = لم يدفع أي برنامج لهذا الحساب.
grant-sent = أُرسلت
grant-uncollected = لم تُستلم
grant-collected = استُلمت
grant-forwarded = نُقلت إلى الوارث
grant-unfunded = فشلت
grant-rejected = مرفوضة
uncollected-means = المنحة محفوظة. لم يقترب الهاتف من كشك متصل منذ ذلك الحين، أو لم يصل خبر ذلك بعد.
left-out = استبعد { $programme } مبلغه { $amount }، في السطر { $line }.
left-out-other-account = يدفع البرنامج لهذه الأسرة في حسابها الآخر.
left-out-paid-before = ربما دُفع من قبل.
left-out-overpaid = نال منحة عن دفعة مفقودة، وقد وصلت بعد ذلك.
edit-title = تصحيح البيانات
saved = حُفظ.
stop-title = إيقاف هاتف مفقود أو مسروق
stop-means = سجّل أولًا هاتف صاحبه الجديد في أي كشك. بعدها يذهب إليه مال هذا الحساب وكل ما يُدفع له لاحقًا.
source = لمن يُدفع
source-file = صفوف ملف
source-register = الأسر في السجل
each = لكل أسرة
per-member = ولكل فرد فوق ذلك
only-place = في هذا المكان فقط، إن وُجد
fault-doubtful-household = قد تكون مسجلة مرتين. قرر ذلك في صفحة الأسر.
fault-excluded-household = السجل يستبعد هذه الأسرة.

## A kiosk's desk

scan-code = امسح رمزه
other-code = هذا رمز من نوع آخر.
reason = سبب حضورهم
reason-new = أسرة جديدة أو بائع جديد
reason-lost = فقدوا هاتفهم ولديهم مفتاح جديد
reason-restored = استعادوا محفظتهم من كلماتهم
enrolled-for-lost = أبلغ الوكالة الآن وأرسل إليها قائمتك. يستطيع الهاتف القديم الإنفاق حتى توقفه الوكالة.
enrolled-twin = يبدو أن لهذه الأسرة هاتفًا آخر. لن يحصل هذا على منحة حتى تقرر الوكالة.
enrolled-unknown = لم يكن هذا الكشك يعرف تلك المحفظة. إن كانت جديدة فسجّلها مرة أخرى كأسرة جديدة، وإلا فلن تحصل على منح.
next-person = الشخص التالي
list-title = القائمة للوكالة
list-means = لا يقرؤها إلا الوكالة، فأرسلها بأي تطبيق مراسلة أو على ذاكرة محمولة. وهي تضم الجميع دائمًا.
list-unsent = أسر ليست في أي قائمة بعد، فلا تحصل على منح: { $count }
list-sent = لم يُسجَّل أحد منذ آخر قائمة.
list-save = احفظ القائمة
list-saved = أرسل الآن هذا الملف إلى الوكالة.
terms-title = شهادة هذا الكشك
terms = المسجلون: { $used } من { $quota }. تنتهي في { $ends }.
terms-none = لا تُعرف حصة ولا نهاية
renew-title = التجديد
renew-key = أعطِ الوكالة هذا
renew-answer = رد الوكالة
renew = خذ الشهادة الجديدة
renewed = جُددت.

## Kiosks

tab-kiosks = الأكشاك
no-kiosks = لا يوجد كشك بعد.
kiosks-mean = إذا سجّل كشك أكثر مما في السجل منه، فاطلب قائمته. وإن لم يستطع تفسير ذلك فأوقفه.
column-kiosk = الكشك
column-enrolled = المسجلون
column-records = في السجل
column-last-list = آخر قائمة
rename = غيّر الاسم
kiosk-stop = أوقفه
kiosk-until = حتى { $ends }
kiosk-unknown = لم يتصل بعد
kiosk-ended = انتهت شهادته: جددها أو أوقفه
kiosk-over-quota = تجاوز حصته: قد يكون مفتاحه مسروقًا
certify-title = اعتماد كشك أو تجديده
certify-means = يعرض الكشك الجديد رمزه عند أول تشغيل. بعدها يمكنه تسجيل الهواتف والتحقق من مدفوعاتها.
kiosk-key = المفتاح العام للكشك
kiosk-name = اسم الكشك
kiosk-quota = الحصة
kiosk-quota-means = كم هاتفًا يمكنه أن يسجل إجمالًا، بما في ذلك ما سجله حتى الآن. لا يستطيع سارق مفتاحه تمرير أكثر من ذلك.
kiosk-days = عدد الأيام حتى تنتهي
certify = اعتمد
certificate-title = أعد هذا إلى الكشك
certificate = الشهادة
certificate-show = اعرض رمزه
certificate-means = دع الكشك الجديد يتصل بالدفتر مرة قبل أن يغادر.

## Reports and backups

tab-books = التقارير
rounds = الجولات
rounds-mean = يعود كل ملف مدفوع مع دفعة كل صف وتاريخها وحالتها، حتى الآن.
no-rounds = لم يُدفع شيء بعد.
column-rows = الصفوف
column-asked = في الملف
column-programme-paid = ما دفعه برنامجه
problem-bad-period = اليوم الأخير قبل اليوم الأول.
round-report = التقرير
statement = كشف للجهة المانحة
statement-means = كل منحة نهائية بين يومين، بالتوقيت العالمي، مع برنامجها وأسرتها.
first-day = اليوم الأول
last-day = اليوم الأخير
statement-save = احفظ الكشف
megabytes = { $count } ميغابايت حتى الآن
backup-title = نسخ الدفاتر احتياطيًا
backup-means = الأسماء والبيانات على هذا الجهاز وحده. انسخها كل يوم. لا يفتح النسخة إلا مفتاح الوكالة.
backup = احفظ نسخة احتياطية
restore-file = نسخة لاستعادتها
restore = استعِدها
restore-confirm = هل تستبدل الدفاتر بهذه النسخة؟ لن تتغير أي دفعة.
restored = استُعيدت. اقرأ آخر قوائم الأكشاك من جديد.
currency = العملة
currency-code = رمزها
currency-means = ثلاثة أحرف، مثل KES. تذكره التقارير، ولا يُحوَّل شيء.
problem-bad-currency = رمز العملة من ثلاثة أحرف.
problem-bad-file = هذا الملف ناقص أو معدَّل، أو من نوع آخر أو وكالة أخرى.
problem-empty-backup = هذه النسخة الاحتياطية فارغة، والدفاتر ليست فارغة. اختر نسخة أخرى.
problem-books-damaged = الدفاتر تالفة. استعِد نسخة احتياطية من صفحة التقارير. لم يضع أي مال.
problem-long-text = يجب أن يكون كل نص سطرًا واحدًا من 200 حرف على الأكثر.
problem-quota-used = استنفد هذا الكشك حصته. اطلب من الوكالة تجديد شهادته.
problem-certificate-ended = انتهت شهادة هذا الكشك. تحقق من تاريخ الجهاز، أو اطلب من الوكالة تجديدها.
problem-not-a-kiosk = هذا ليس كشكًا، أو أوقفته الوكالة.
problem-not-a-certificate = هذه ليست شهادة لهذا الكشك.
problem-kiosk-closed = أُوقف هذا المفتاح. يحتاج الكشك إلى مفتاح جديد.

## Cashing out

tab-cash = الصرف النقدي
held = لدى الناس
held-means = في الحسابات أو في طريقه إليها
owed = مستحق
owed-means = سُلّم ولم يدخل في دفعة بعد
redeemed = مصروف نقدًا
redeemed-means = صُرف نقدًا وسُحب من التداول
redeemed-unconfirmed = سُحب من التداول. لم يُعلَّم كمدفوع بعد: { $amount }
reserve-less-owed = لم يُدفع وليس مستحقًا لأحد
owed-title = المستحق للباعة
nothing-owed = لا شيء مستحق.
column-bank = الحساب المصرفي
held-flagged = موسوم أو مغلق: قد يكون مدينًا لغيره
held-earlier = من قبل الترقية: ربما استلم نقده
held-voided = ألغى مفتاح جديد للدفتر هذا الجزء من الدفعة { $batch }. اسأل المصرف: إن دفعها كاملة، أو كان سيدفعها من نسخة، فقد سُوّي هذا المبلغ بطريقة أخرى
held-overpaid = نال منحة قدرها { $amount } عن دفعة مفقودة، وقد وصلت بعد ذلك
choice-settled = سُوّي بطريقة أخرى
choice-pay-held = ادفع له رغم ذلك
settled-confirm = هل تسحب { $amount } نهائيًا دون دفع شيء عبر المصرف؟
pay-held-confirm = هل تسحب { $amount } وتدفعه عبر المصرف رغم أنه كان معلقًا؟
voided-pay-held-confirm = هل تسجّل أن المصرف لم يدفع { $amount } وليس لديه ملف بها، فيصير المبلغ مستحقًا؟
voided-settled-confirm = هل تسجّل أن هذا البائع قد نال { $amount } من قبل؟
batch-settled = سُوّيت بطريقة أخرى
problem-no-bank = أحد الباعة ليس له حساب مصرفي في السجل، أو سجله غير سليم. أصلح ذلك أولًا.
problem-bank-takes-two = الحساب المصرفي يحتاج إلى شخصين. سجّل من دونه، ثم صحح البيانات.
fault-paid-twin = معلّق: دفع هذا البرنامج لحساب يبدو أنه للأسرة نفسها.
fault-closing-waits = معلّق: لم يُغلق هذا الحساب أو وارثه بعد، فقد ينفق المنحةَ من بيده الهاتف. ادفع بعد إغلاقه.
fault-closing-lapsed = معلّق: سقط أمر إغلاق هذا الحساب أو وارثه، فقد ينفق المالَ من بيده الهاتف. أصدر الأمر من جديد في صفحة الإغلاقات.
fault-reported-lost = معلّق: أُبلغ عن فقدان هاتف هذا الحساب أو وارثه، فقد ينفق المالَ من بيده الهاتف. اعتمد إغلاقه، أو قرّر بشأن بديله في صفحة الأسر.
left-out-meanwhile = دُفع للباقين وحُفظ. استُثني لأن هواتفهم أُبلغ عن فقدانها أو أُوقفت في الأثناء: { $count }. افحص الملف من جديد لتعرف من هم.
others-paid = دُفع للباقين وحُفظ.
fault-closed-to-agency = معلّق: هذا الحساب أو وارثه مغلق لصالح الوكالة، فستعود المنحة إليها فورًا.
fault-overpaid = معلّق: نال هذا الحساب منحة قدرها { $amount } عن دفعة مفقودة، وقد وصلت بعد ذلك. اخصمها ما لم تُخصم من قبل.
fault-lost-records = معلّق: دفع هذا البرنامج لأسر فُقدت من الدفاتر، وقد تكون هذه إحداها. اقرأ أحدث قائمة لكل كشك مرة أخرى.
field-stall = البائع
field-settled = دون دفع عبر المصرف
held-no-bank = لا حساب مصرفي، أو السجل غير سليم
more-stalls = مجموع الباعة: { $all }.
retire = أنشئ دفعة بمبلغ { $amount }
retire-confirm = هل تسحب { $amount } من التداول نهائيًا؟ ستدين به الوكالة عبر مصرفها.
batches = دفعات للمصرف
batches-mean = أعطِ المصرف كل ملف مرة واحدة، وعلّمه حين يدفع. بعد إعادة تشغيل أو استعادة، اسأل المصرف قبل أن ترسل شيئًا.
no-batches = لا توجد دفعة بعد.
column-batch = الدفعة
batch-retiring = بانتظار الدفتر
batch-ready = جاهزة
batch-sent = قد تكون لدى المصرف
batch-paid = مدفوعة
take-file = ملف المصرف
file-taken = أعطِ هذا الملف للمصرف مرة واحدة.
take-copy = نسخة
copy-confirm = ربما وصل هذا الملف إلى المصرف. لا ترسله إلا إذا لم يكن لدى المصرف دفعة يبدأ مرجعها بـ { $prefix }
mark-paid = علّمها كمدفوعة
paid-confirm = هل دفع المصرف { $amount } كاملًا؟
problem-maybe-sent = ربما وصل هذا الملف إلى المصرف.
problem-owed-changed = تغيّر المستحق. انظر إلى القائمة من جديد.

## Ending a programme

ending-title = إنهاء برنامج
balances-mean = امنح الناس وقتًا للإنفاق والباعة وقتًا للصرف. ثم احفظ ما بقي في كل حساب.
balances = الأرصدة الختامية
recall-days = عدد الأيام التي يجب أن تكون المنحة قد انتظرتها
recall-means = لا يعيد منحه إلا حساب لم يُستخدم قط. ويُغلق نهائيًا.
recall-check = ابحث عن المنح غير المستلمة
recall-none = لا شيء لاسترداده.
recall-found = الحسابات غير المستخدمة: { $count }. منحها: { $amount }. يغلق الدفتر 200 في اليوم، إلا إذا سمح مشغّله بأكثر.
recall = استرد { $amount }
recall-confirm = هل تغلق هذه الحسابات نهائيًا وتسترد { $amount }؟ الحسابات: { $count }. تأكد أن أيًا منها ليس في وادٍ ما زال منقطعًا.
recalled = صدر أمر بإغلاق: { $count }. يعود { $amount } إلى الاحتياطي.
problem-grants-changed = تلقت هذه الحسابات منحًا أخرى في الأثناء. تحقق من جديد.
problem-orders-wait = يجب أن يكون الدفتر متاحًا، وأن ينفذ أولًا الأوامر المنتظرة.

## Staff

tab-staff = الموظفون
sign-in = تسجيل الدخول
sign-out = خروج { $name }
staff-name = الاسم
password = كلمة المرور
password-means = 10 أحرف على الأقل.
password-again = أعد كتابتها
passwords-differ = كلمتا المرور غير متطابقتين.
first-staff = اجعل الأمر يحتاج إلى شخصين
first-staff-means = حتى الآن يستطيع من يملك رابط هذه الصفحة الإصدار والدفع. سمِّ معتمِدَين يكتب كل منهما كلمة مروره. بعدها يُعِدّ شخص ويعتمد آخر. لا يمكن التراجع عن هذا. أضف ثالثًا قريبًا، ليمكن استبدال كلمة مرور منسية.
approver-number = المعتمِد { $number }
first-staff-save = سمِّ هذين
column-role = الدور
column-action = الفعل
column-what = ماذا
staff-viewer = مطّلع
staff-officer = موظف
staff-approver = معتمِد
staff-removed = مُزال
roles-mean = المطّلع يقرأ. الموظف يدير السجل ويُعِدّ المدفوعات. والمعتمِد يعتمد أيضًا ما أعدّه غيره.
change-password-means = يكتبها صاحبها دون أن يراها أحد. اتركها فارغة للإبقاء على الحالية.
change-staff = أضف هذا الشخص أو عدّله
log = من فعل ماذا
log-save = السجل كاملًا
log-did = نفّذ
log-prepared = أعدّ
log-approved = اعتمد
log-declined = رفض
log-failed = فشل
notice-proposals = بانتظار الاعتماد: { $count }
proposals = بانتظار الاعتماد
no-proposals = لا شيء ينتظر.
prepared-by = أعدّه { $name }، { $time }
proposal-file = اعرض ملفه
approve-it = اعتمد
approved = اعتُمد ونُفّذ.
decline = ارفض
declined = رُفض.
would-pay = سيدفع { $amount }.
would-pay-grants = سيدفع { $amount }. المنح: { $count }. المستبعد: { $faults }.
yes = نعم
call-mints = إصدار
call-grants = جولة منح
call-compensation = تعويض
call-closings = إغلاق حساب
call-recalls = استرداد منح
call-cash-outs = دفعة للمصرف
call-kiosks = شهادة كشك أو اسمه
call-households = بيانات الأسر
call-staff = تغيير في الموظفين
call-enrolments = تسجيل
call-programmes = برنامج جديد
call-books = العملة
call-export = حفظ تقرير
call-file = أخذ ملف للمصرف
call-paid = تعليم دفعة كمدفوعة
call-decision = قرار بشأن أسرة
field-account = الحساب
field-accounts = الحسابات
field-heir = الوارث
field-name = الاسم
field-amount = المبلغ
field-cents = المبلغ
field-budget = الميزانية
field-approve = سداد كامل
field-before = دُفعت قبل
field-through = حتى الكتلة
field-programme = البرنامج
field-confirm = السطور المعلقة التي ستُدفع
field-skip_faults = استبعاد الأخطاء
field-even_if_doubtful = حتى لو كان تكرارًا
field-key = المفتاح
field-quota = الحصة
field-days = الأيام
field-role = الدور
field-new_password = كلمة مرور جديدة
field-id_number = رقم الهوية
field-phone = رقم الهاتف
field-place = المكان
field-members = عدد الأفراد
field-bank = الحساب المصرفي
field-lost_phone = يحل محل هاتف مفقود
problem-proposed = لم يُنفَّذ شيء بعد. ينتظر معتمِدًا في صفحة الموظفين، بالرقم { $number }.
problem-wrong-password = الاسم أو كلمة المرور خطأ.
problem-viewer = لا يستطيع المطّلع تغيير شيء.
problem-second-person = يجب أن يعتمده معتمِد لم يُعِدّه.
problem-not-waiting = لم يعد هذا ينتظر.
erased = سيُمحى
approved-unsaved = اعتُمد ووُقّع، لكنه لم يصل إلى أي جهاز آخر بعد.
problem-two-approvers = يجب أن يوجد دائمًا معتمِدان باسمين مختلفين.
problem-bad-staff = يحتاج كل شخص إلى اسم، والجديد إلى كلمة مرور.
problem-bad-password = كلمة المرور 10 أحرف على الأقل.

## Periods

periods = الفترات
periods-mean = تضم الفترة كل دفعة أصبحت نهائية منذ الفترة السابقة. يتحقق المدقق من ملفاتها بالأمر «kestrel audit».
no-periods = لم تُصدَّر أي فترة بعد.
period-voided = ألغى مفتاح جديد للدفتر نقاط التحقق من { $first } إلى { $last } المصدَّرة في { $time }. تخلّص من كل نسخة من تلك الفترة. تضم الفترة التالية دفعاتها الصحيحة.
period-export = صدّر فترة جديدة
period-payments = الدفعات، CSV
period-files = ملفات للمدقق
period-delete = احذف الملفات
period-delete-confirm = هل تريد حذف ملفات هذه الفترة من هذا الحاسوب؟ احفظها أولًا إن كنت تحتاجها.
job-copying = جارٍ نسخ الدفعات: { $percent }٪
job-writing = جارٍ التحقق وكتابة الجداول: { $percent }٪
job-exported = تم تصدير الفترة.
job-failed = فشل التصدير: { $why }
column-checkpoints = نقاط التحقق
column-postings = القيود
column-issued = المُصدَر
problem-job-running = هناك تصدير جارٍ بالفعل.
