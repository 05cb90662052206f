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
overrule-warning = إن كنت قد دفعت أو استلمت مالًا بعد ذلك فواصل الانتظار. وإلا فقد تُرفض إحدى دفعاتك، ويُسجَّل على حسابك نهائيًا أنه صرف المال مرتين.
overrule-keep-waiting = واصل الانتظار
overrule-confirm = لم أتعامل بعد ذلك. أوقف الانتظار
notice-catching-up = جارٍ التحديث. يمكنك الدفع عند انتهائه.
notice-waiting = لا يمكنك الدفع بعد. إحدى دفعاتك تنتظر وصول مالها.
notice-own-fork = حسابك صرف المال نفسه مرتين. استخدمه على هاتف واحد فقط.
notice-equivocation = سجلات الهيئة متعارضة. أبلغ الهيئة الآن.
notice-too-old = إصدار كيستريل على هذا الهاتف قديم ولا يمكنه الاتصال بهاتف قريب. اطلب التحديث من كشك الهيئة.
notice-peer-too-old = إصدار كيستريل على هاتف قريب قديم ولا يمكنه الاتصال بهاتفك. يحتاج صاحبه إلى تحديث من كشك الهيئة.
notice-unanswered = لم يصل رد على دفعتك بمبلغ { $amount } إلى { $name } ({ $time }). اضغط لإكمالها.
notice-unanswered-paid = لم يصل رد على دفعتك بمبلغ { $amount } إلى { $name } ({ $time })، لكنها تمت. اضغط لعرضها.

## Paying

scan = امسح الرمز
take-photo = التقط صورة له
paste = أو الصق الرمز
past-payees = دفعت لهم سابقًا
how-much = كم المبلغ؟
too-much = رصيدك { $balance } فقط.
confirm = هل هذا صحيح؟
pay-amount = ادفع { $amount }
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
next-customer = الزبون التالي
limit = حدّك
limit-is = حدّك: { $limit }
limit-means = قد يضيع المال المؤقت إذا غشّ الدافع. ينبّهك كيستريل إذا تجاوزت حدّك.
limit-lost = خسرت { $lost } في دفعات مرفوضة، وهذا يُحسب من حدّك. الحفظ يمسح الجزء النهائي منه.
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
check-never-forked = لا يُعرف عنه صرف مزدوج
check-forked = هذا الدافع صرف المال نفسه مرتين
check-origin-cheat = هذا المال جاء من شخص صرف المال نفسه مرتين
check-origin-untraced = لا يمكن معرفة مصدر هذا المال
check-passed = تحقق منها هاتف معتمد من الهيئة
check-failed = فحصها هاتف معتمد من الهيئة، ولم يؤكد هذا المال
check-pending = جارٍ التحقق مع هواتف أخرى
check-delayed = ما زال هاتف معتمد من الهيئة يجمع ما يلزم للتحقق منها
check-unchecked = لم يتحقق أي هاتف معتمد من الهيئة من أن هذا المال لم يُصرف.
check-proof-age = صدر إثباته { $age }.
check-proof-undated = إثباته بلا تاريخ.
check-outdated = إثباته قديم: ربما صُرف المال
check-maybe-claimed = قد تكون هذه دفعة قديمة استلمتها من قبل
check-covered = مغطّى بمال نهائي: { $covered }
check-within-limit = ضمن حدّك: { $held } من { $limit }
check-over-limit = تجاوزت حدّك: { $held } من { $limit }
check-lost = يشمل ذلك { $lost } خسرتها
check-other-amount = أنت طلبت { $asked }
check-maybe-old = ربما سلّمت بضاعة مقابل هذه الدفعة من قبل. ابحث عن علامتها على هاتف الزبون.
check-old = تاريخها { $time }. هل هي من هذا الزبون؟

## One payment

payment = الدفعة
paid = تم الدفع
paid-before = دُفعت من قبل
nothing-paid-now = هذه دفعتك السابقة ({ $time }). لم يُدفع شيء الآن.
mark = الهاتف الآخر يعرض العلامة نفسها
name-them = الاسم الذي تختاره لهذا الشخص
pay-again = ادفع مرة أخرى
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
