## The first screen

wallet-title = محفظة كيستريل
balance = رصيدك
balance-last-known = آخر مبلغ معروف. قد لا يكون محدَّثًا
unclaimed = مبلغ { $amount } في طريقه إليك.
pay = ادفع
request = استلم
history = الدفعات
history-empty = لا توجد دفعات بعد
history-undecided = دفعات إليك يجب التحقق منها مجددًا، ولا تظهر هنا: { $count }
older = عرض الأقدم
agency = هيئة الإغاثة
light-in-reach = هذا الهاتف محفظة خفيفة: يحفظ دفعاتك فقط. يوجد في النطاق هاتف معتمد من الهيئة، وهو يتحقق من الدفعات التي تصلك.
light-uncertified = هذا الهاتف محفظة خفيفة: يحفظ دفعاتك فقط. لا يجري التحقق منها الآن: يوجد هاتف كامل في النطاق، لكن الهيئة لم تعتمده.
light-cut-off = هذا الهاتف محفظة خفيفة: يحفظ دفعاتك فقط. لا يوجد في النطاق هاتف معتمد من الهيئة ليتحقق منها.
phones-near =
    { $count ->
        [0] لا هاتف قريب
        [one] هاتف واحد قريب
        [two] هاتفان قريبان
        [few] { $count } هواتف قريبة
        [many] { $count } هاتفًا قريبًا
       *[other] { $count } هاتف قريب
    }

## Notices above every screen

notice-find-a-phone = لا يمكنك الدفع بعد. اقترب من هاتف كيستريل آخر.
notice-find-a-certified-node = لا يمكنك الدفع بعد. اقترب من هاتف معتمد من الهيئة، مثل هاتف عامل إغاثة أو كشك الهيئة.
notice-find-the-ledger = لا يمكنك الدفع بعد. ليس على هذا الهاتف سجل بآخر دفعاتك. اقترب من كشك متصل بالهيئة.
notice-later-payment = لا يمكنك الدفع بعد. آخر دفعاتك غير موجودة على هذا الهاتف. اقترب من كشك، أو من آخر هاتف تعاملت معه.
notice-earlier-payments = لا يمكنك الدفع بعد. تنقص هذا الهاتف بعض دفعاتك السابقة. اقترب من كشك استخدمته من قبل، أو أبلغ الهيئة.
notice-missing-income = رصيدك غير معروف بعد. تنقص هذا الهاتف معلومات عن دفعاتك. اقترب من كشك، أو من الهاتف الذي دفع لك.
income-title = هل تريد عرض الرصيد من دونها؟
income-warning = قد لا يكون رصيدك ودفعاتك السابقة محدّثة حتى تعود تلك المعلومات. لن تخسر شيئًا.
income-confirm = اعرض رصيدي
overrule-offer = لا أستطيع الانتظار
overrule-title = هل تريد الدفع دون انتظار؟
overrule-last-payment = هذه آخر دفعة لك يعرفها هذا الهاتف:
overrule-not-yours = إن لم تكن أنت من أجرى هذه الدفعة فواصل الانتظار وأبلغ هيئة الإغاثة. فالمتابعة تجعلها دفعتك.
overrule-no-payment = لا يعرف هذا الهاتف أي دفعة لك.
overrule-warning = إن كنت قد دفعت أو قبضت بعدها فواصل الانتظار. وإلا فقد تُرفض بعض دفعاتك. عندها يعيد هذا الهاتف دفعها، ويُعدّ مالك غير مضمون إلى أن يفعل.
overrule-keep-waiting = واصل الانتظار
overrule-confirm = لم أتعامل بعد ذلك. أوقف الانتظار
notice-catching-up = جارٍ التحديث. يمكنك الدفع عند انتهائه.
notice-waiting = لا يمكنك الدفع بعد. إحدى دفعاتك تنتظر وصول مالها.
notice-conflict = استُخدم حسابك على هاتفين ولم يُسوَّ وضعه بعد. إلى ذلك الحين ينتظر الباعة حتى تصبح دفعاتك نهائية. استخدمه على هاتف واحد فقط، واقترب من كشك لديه اتصال.
notice-arrears = عليك مال عن دفعة مرفوضة. إلى أن تُدفع من جديد وتصبح نهائية، ينتظر الباعة حتى تصبح دفعاتك نهائية.
notice-cheat = استلم حسابك دفعة واحدة مرتين. سينتظر الباعة دائمًا حتى تصبح دفعاتك نهائية. إن لم تكن أنت من فعل ذلك فأبلغ الوكالة.
notice-closed = أغلقت الوكالة هذا الحساب. انتقل ماله إلى الحساب الذي حلّ محله.
problem-closed = أغلقت الوكالة هذا الحساب. لم يُدفع شيء.
notice-equivocation = سجلات الهيئة متعارضة. أبلغ الهيئة الآن.
notice-too-old = إصدار كيستريل على هذا الهاتف قديم ولا يمكنه الاتصال بهاتف قريب. اطلب التحديث من كشك الهيئة.
notice-peer-too-old = إصدار كيستريل على هاتف قريب قديم ولا يمكنه الاتصال بهاتفك. يحتاج صاحبه إلى تحديث من كشك الهيئة.
notice-unanswered = لم يصل رد على دفعتك بمبلغ { $amount } إلى { $name } ({ $time }). اضغط لإكمالها.
notice-unanswered-paid = لم يصل رد على دفعتك بمبلغ { $amount } إلى { $name } ({ $time })، لكنها تمت. اضغط لعرضها.

## Paying

code-payment-offer = لا إشارة؟ اعرضها عليهم
code-payment = دفعتك
code-payment-means = دعهم يمسحون هذا الرمز. ثبّته حتى يعرض هاتفهم إيصالًا.
code-payment-next = امسح إيصالهم
code-scan-offer = لا إشارة؟ امسح دفعتهم
code-reading = جارٍ القراءة. لا تتحرك.
code-receipt = إيصال
code-receipt-means = دع الدافع يمسح هذا الرمز. ثم اضغط «التالي» لتعرف هل تسلّم البضاعة.
code-known = هذه الدفعة موجودة في هذا الهاتف من قبل. قد تكون قديمة.
code-question-offer = لا إشارة؟ حدّث هاتفك برمز
code-question = تحديث
code-question-means = دع هاتف Kestrel آخر يمسح هذا الرمز. لن يُدفع شيء.
code-question-next = امسح ردّهم
code-answer = الردّ
code-answer-means = هاتفهم بحاجة إلى تحديث. دعهم يمسحون هذا الرمز. هذه ليست دفعة.
problem-not-a-code = هذا ليس دفعة أو إيصالًا من Kestrel.
problem-code-damaged = هذا الرمز تالف. اطلب منهم عرضه مرة أخرى.
problem-code-too-large = هذا أكبر من أن يحمله رمز. يحتاج الهاتفان إلى Wi-Fi.
problem-code-other-version = هذا الرمز من إصدار آخر من Kestrel. اطلب تحديثًا من كشك الوكالة.
problem-code-other-network = هذا الرمز ليس من هاتف تابع لوكالتك. لا يدفع لك شيئًا.
problem-code-not-yours = هذا الرمز موجّه إلى هاتف آخر. لا يدفع لك شيئًا.
problem-code-not-kept = تعذّر على هذا الهاتف فحص الدفعة وحفظها. لا تسلّم البضاعة.
problem-code-unavailable = لا يستطيع هذا الهاتف عرض هذه الدفعة كرمز.
scan = امسح الرمز
paste = أو الصق الرمز
past-payees = دفعت لهم سابقًا
how-much = كم المبلغ؟
too-much = رصيدك { $balance } فقط.
confirm = هل هذا صحيح؟
pay-amount = ادفع { $amount }
pay-part = جزء فقط
words-ask = أضف ملاحظة إن شئت
new-payee = شخص جديد. هل هذه الصورة على هاتفه؟
warn-history-incomplete = لا يستطيع هذا الهاتف التحقق من كل دفعاتك السابقة بعد. تأكد من أنك لم تُجرِ هذه الدفعة من قبل.
warn-may-flip = دفعتك المرفوضة بمبلغ { $amount } قد تُقبل لاحقًا، وعندها تكون قد دفعت مرتين.
warn-still-sending = دفعتك السابقة بمبلغ { $amount } ما زالت قيد الإرسال. هذه دفعة ثانية.
warn-repeat = دفعت لهذا الشخص { $amount } قبل قليل. هذه دفعة ثانية.
warn-payee-unchecked = لم يتمكن هذا الهاتف من التحقق من أن لهذا الشخص حسابًا. إن لم يكن له حساب فسيضيع المال.
warn-already-paid = سبق أن أجريت هذه الدفعة ({ $time }). زر «ادفع» يعرضها ولا يدفع شيئًا آخر.
warn-paid-unanswered = لم يصل رد على دفعتك السابقة بمبلغ { $amount } ({ $time })، لكنها تمت. هذه دفعة ثانية.
nothing-paid = لم يُدفع شيء.
try-again-safely = لم يصل رد. اضغط «ادفع» مرة أخرى: لن يُدفع المبلغ مرتين.
maybe-paid = ربما دفعت هذا من قبل: دفعت لهذا الشخص { $amount } قبل أن يفقد الهاتف سجلاته. لم يُدفع شيء الآن.
maybe-paid-unseen = ربما دفعت هذا من قبل: دفعت لهذا الشخص { $amount } ({ $time })، ولم تعرض لك هذه الصفحة تلك الدفعة. لم يُدفع شيء الآن.
see-earlier = اعرض تلك الدفعة
pay-anyway = هذه دفعة أخرى. ادفع { $amount }

## Being paid

show-code = اعرض رمزي
any-amount = دع الدافع يحدد المبلغ
code = رمز الدفع لك
not-paid-yet = لم يُدفع بعد
other-amount-came = وصل { $amount }، وليس المبلغ الذي طلبته
maybe-old-came = وصل { $amount }، لكنه قد يكون دفعة قديمة أو من شخص آخر. اضغط للتحقق.
unnamed-came = وصل { $amount }، لكن ليس بهذا الرمز. اضغط للتحقق.
paid-in-part = دُفع { $paid } حتى الآن، وبقي { $missing }.
count-it = هذه دفعة هذا الزبون
earlier-sale = بيع سابق
earlier-sale-means = هذه ليست دفعة جديدة. لا تسلّم بضاعة مقابلها مرة أخرى.
next-customer = الزبون التالي
limit = حدّك
limit-is = حدّك: { $limit }
limit-means = قد يضيع المال المؤقت إذا غشّ الدافع. ينبّهك كيستريل إذا تجاوزت حدّك.
limit-lost = خسرت { $lost } في دفعات مرفوضة، وهذا يُحسب من حدّك. الحفظ يمسح الجزء النهائي منه.
limit-zero = كل دفعة إليك فيها مخاطرة حتى تصبح نهائية، لأن حدّك صفر. هكذا تبدأ المحفظة بعد استعادتها.
limit-asks = أقصى مبلغ مؤقت تقبله

## Whether to hand over the goods

advice-accept = سلّم البضاعة
advice-wait = انتظر
advice-risky = خطر: تحقق أولًا
advice-refuse = لا تسلّم البضاعة
advice-unknown = لا يمكن التأكد الآن
check-saved = محفوظ على الهاتفين
check-unsaved = غير محفوظ على هاتفك
check-waiting = لم يتم التحقق من رصيد الدافع بعد
check-behind = هاتفك ما زال قيد التحديث
check-never-forked = لا يُعرف شيء ضد هذا الدافع
check-payer-conflict = استُخدم هذا الحساب على هاتفين ولم يُسوَّ وضعه بعد. انتظر حتى تصبح هذه الدفعة نهائية.
check-payer-arrears = ما زال على هذا الدافع مال عن دفعة مرفوضة. انتظر حتى تصبح هذه الدفعة نهائية.
check-payer-cheat = استلم هذا الدافع دفعة واحدة مرتين. انتظر حتى تصبح هذه الدفعة نهائية.
check-payer-closed = أغلقت الوكالة هذا الحساب. قد يكون هاتفه مسروقًا.
check-origin-conflict = هذا المال جاء من حساب استُخدم على هاتفين ولم يُسوَّ وضعه بعد
check-origin-arrears = هذا المال جاء من شخص ما زال عليه مال عن دفعة مرفوضة
check-origin-cheat = هذا المال جاء من شخص استلم دفعة واحدة مرتين
check-origin-closed = هذا المال جاء من حساب أغلقته الوكالة
check-origin-disputed = ربما أُنفق هذا المال في مكان آخر أيضًا. انتظر حتى يتأكد هاتفك.
check-origin-untraced = لا يمكن معرفة مصدر هذا المال
check-passed = تحقق منها هاتف معتمد من الهيئة
check-failed = فحصها هاتف معتمد من الهيئة، ولم يؤكد هذا المال
check-pending = جارٍ التحقق مع هواتف أخرى
check-delayed = ما زال هاتف معتمد من الهيئة يجمع ما يلزم للتحقق منها
check-unchecked = لم يتحقق أي هاتف معتمد من الهيئة من أن هذا المال لم يُصرف.
check-proof-age = صدر إثباته { $age }.
check-proof-undated = إثباته بلا تاريخ.
check-unanswered = يمكن الوصول إلى هاتف معتمد من الهيئة، لكنه لم يتمكن من التحقق منها في الوقت المحدد
check-outdated = إثباته قديم: ربما صُرف المال
check-maybe-claimed = قد تكون هذه دفعة قديمة استلمتها من قبل
check-covered = مغطّى بمال نهائي: { $covered }
check-within-limit = ضمن حدّك: { $held } من { $limit }
check-over-limit = تجاوزت حدّك: { $held } من { $limit }
check-lost = يشمل ذلك { $lost } خسرتها
check-other-amount = أنت طلبت { $asked }
check-maybe-old = ربما سلّمت بضاعة مقابل هذه الدفعة من قبل. ابحث عن علامتها على هاتف الزبون.
check-unnamed = لم تُدفع بهذا الرمز. ابحث عن علامتها على هاتف الزبون.

## One payment

payment = الدفعة
paid = تم الدفع
grant = منحة
received-earlier = استلمتها سابقًا
received-earlier-means = هذا المبلغ في رصيدك من قبل، وليس دفعة جديدة.
words-in = كتب الدافع:
words-out = كتبت:
paid-before = دُفعت من قبل
nothing-paid-now = هذه دفعتك السابقة ({ $time }). لم يُدفع شيء الآن.
mark = الهاتف الآخر يعرض العلامة نفسها
name-them = الاسم الذي تختاره لهذا الشخص
pay-rest = ادفع الباقي { $amount }
means-sending = على هاتفك فقط حتى الآن. ابقَ قرب هاتف آخر وستُرسل تلقائيًا. لا تدفع مرة أخرى.
means-sending-alone = على هاتفك فقط حتى الآن، لأنه لا يوجد هاتف آخر قريب. اقترب من هاتف وستُرسل تلقائيًا. لا تدفع مرة أخرى.
means-sending-no-room = على هاتفك فقط حتى الآن، لأن الهواتف القريبة منك لا تتسع لها. اقترب من هواتف أخرى أو من كشك وستُرسل تلقائيًا. لا تدفع مرة أخرى.
means-saved = محفوظ على هاتف آخر أيضًا. لم يُستلم بعد.
means-saved-light = محفوظ على هاتف آخر أيضًا. يصبح نهائيًا عندما يصل إلى الهيئة.
means-provisional = يصبح نهائيًا عندما يصل إلى الهيئة.
means-final = لن يتغير أبدًا.
means-waiting = تنتظر وصول مال دُفع لك. لا تدفع مرة أخرى.
can-flip-until-final = قد يتغير إلى أن يصبح نهائيًا.
withheld = فيها مخاطرة، لذلك لم تُضَف إلى مالك بعد.
withheld-until = ستُضاف تلقائيًا إذا أصبحت نهائية.
claim-warning = إن استلمتها الآن فقد تخسرها لاحقًا. وقد يخسرها من تدفع لهم منها، وقد تتعطل دفعاتك.
claim-anyway = استلمها رغم ذلك

## Rejections and flips

why-lost-in = الدافع صرف المال نفسه مرتين.
why-lost-out = حسابك صرف المال نفسه من هاتف آخر.
why-lost-mint = استُخدم مفتاح الهيئة في مكانين.
why-unfunded-in = لم يكن لدى الدافع مال كافٍ.
why-unfunded-out = رُفض مال دُفع لك، فلم يعد رصيدك يكفي.
why-unfunded-mint = هذا أكثر من الحد الأقصى للمال.
recovered-in = استُرد لك منها { $moved }، وينقص { $missing }.
recovered-out = وصله منها { $moved }، وهو كل ما كان لديك، وينقص { $missing }.
recovered-none = لم يُسترد شيء.
can-flip = قد يتغير هذا لاحقًا.
cannot-flip = لن يتغير هذا.
rejected-can-flip-in = قد يتغير هذا لاحقًا، لكن لا تعتمد عليه.
rejected-can-flip-out = قد يتغير هذا لاحقًا. إذا دفعت مرة أخرى فقد تدفع مرتين.
rejected-can-flip-mint = قد يتغير هذا لاحقًا.
flip-rejected-in = رُفض مبلغ { $amount } من { $name }
flip-rejected-out = رُفضت دفعتك بمبلغ { $amount } إلى { $name }
flip-rejected-mint = رُفض إصدار { $amount }
flip-restored-in = قُبل في النهاية مبلغ { $amount } من { $name }
flip-restored-out = قُبلت في النهاية دفعتك بمبلغ { $amount } إلى { $name }
flip-restored-mint = قُبل في النهاية إصدار { $amount }
see = اعرضها
ok-more = حسنًا (بقي { $count })

## Debts and repayments

repayment = سداد
repayment-in = هذا تعويض عن دفعة مرفوضة. لا تسلّم شيئًا مقابله.
repayment-out = هذا تعويض عن دفعة مرفوضة من دفعاتك.
repaid-in-full = أُعيد دفع { $repaid }. لم يبقَ أي دَين.
repaid-in-part = أُعيد دفع { $repaid }. ما زال { $owed } دَينًا.
owed-due-in = الدافع مدين لك بمبلغ { $amount }. يدفعه هاتفه تلقائيًا حين يتوفر المال. إن لم يصلك فأبلغ الوكالة، فقد تدفعه لك.
owed-excused-in = الدافع مدين لك بمبلغ { $amount }، وهو نفسه ينتظر هذا المال. يحوّله هاتفه إليك حين يصل. إن لم يصلك فأبلغ الوكالة.
debt-due = أنت مدين إلى { $name } بمبلغ { $amount } عن دفعة مرفوضة. يُدفع تلقائيًا حالما يتوفر لديك المال. لا تدفعه مرة أخرى.
debt-short = أنت مدين إلى { $name } بمبلغ { $amount }، لأن مالًا دُفع لك قد رُفض. يُحوَّل تلقائيًا حين يُسدَّد لك. ويمكنك أيضًا دفعه الآن.
debt-inherited-short = حسابك القديم مدين إلى { $name } بمبلغ { $amount }.
debt-lost = دفعت { $amount } إلى { $name } مرتين، ولم تتم إلا دفعة واحدة. هل كانت هناك عمليتا شراء؟
debt-inherited-lost = دفع مفتاحك القديم { $amount } إلى { $name }، ورُفضت الدفعة. هل أنت من دفعها؟
debt-yes = نعم. ادفع { $amount }
debt-no-lost = لا، واحدة فقط
debt-no-inherited-lost = لا، لست أنا
problem-too-little-final = مالك النهائي لا يكفي لهذا. لم يُدفع شيء.
problem-nothing-owed = لم يعد هذا دَينًا. لم يُدفع شيء.

## The PIN

joined = تم انضمامك.
pin-title = رقم سري للدفع
pin-means = مع الرقم السري، لا يستطيع من يأخذ هاتفك أن يدفع به.
pin-ask = رقمك السري
pin-present = رقمك السري الحالي
pin-phrase = كلماتك الـ24 بالترتيب
pin-new = رقم سري جديد، من 4 أرقام أو أكثر
pin-again = أعد كتابته
pin-differs = الرقمان غير متطابقين.
pin-save = استخدم هذا الرقم
pin-remove = دون رقم سري
pin-not-now = ليس الآن
pin-forgot = نسيت رقمي السري
problem-pin-needed = تحتاج إلى رقمك السري لتدفع.
problem-wrong-pin = هذا ليس رقمك السري.
problem-pin-wait = محاولات خاطئة كثيرة. ثواني الانتظار: { $number }
problem-bad-pin = الرقم السري من 4 إلى 12 رقمًا.
problem-wrong-phrase = هذه ليست كلمات هذه المحفظة.

## Cashing out

cashout = صرف نقدي
cashout-means = أعد مالًا نهائيًا إلى الوكالة، فتدفع المبلغ نفسه في حسابك المصرفي أو محفظتك الهاتفية.
cashout-needs-bank = هذا فقط للباعة الذين أعطوا الوكالة حسابهم في أحد الأكشاك.
cashout-too-much = { $amount } فقط من مالك نهائي.
