## A payment's stage. These five words are used for nothing else.

stage-sending = قيد الإرسال
stage-saved = محفوظ
stage-provisional = مؤقت
stage-final = نهائي
stage-rejected = مرفوض

## Errors. After "problem-" comes the code that the API gives.

problem-no-answer = كيستريل لا يستجيب. ما تراه قد يكون قديمًا.
due-on = متاح في { $day }
selling-ends = آخر يوم للبيع والشراء هو { $day }.
selling-ended = انتهى البرنامج. كان آخر يوم للبيع { $day }. لا تبع مقابل هذا المال.
cash-out-ends = آخر يوم لصرف المال هو { $day }.
cash-out-ended = كان آخر يوم لصرف المال { $day }. اسأل الوكالة قبل أن تسلّم أي مال.
problem-token = هذه الصفحة مقفلة. تحتاج إلى رابط جديد بعد كل تشغيل وفي كل تبويب جديد. لم يضع شيء. افتح الرابط الذي يطبعه الأمر «kestrel page».
problem-not-ready = يجب تحديث هذا الهاتف من هاتف آخر أولًا.
problem-waiting = إحدى دفعاتك تنتظر وصول مالها.
problem-storage-full = ذاكرة الهاتف ممتلئة. احذف شيئًا لتوفير مساحة.
problem-key-reused = ابدأ هذه الدفعة من جديد.
problem-looking-up = هذه الدفعة ليست في هذا الهاتف، وهو يسأل عنها. حاول لاحقًا.
problem-left-history = هذه الدفعة قديمة، ولم يعد هذا الهاتف يعرضها.
problem-checking-payee = يتحقق هذا الهاتف من أن لهذا الشخص حسابًا. قد يستغرق ذلك دقيقة.
problem-unchecked-payee = لا يستطيع هذا الهاتف التحقق من أن لهذا الشخص حسابًا. امسح رمزه، أو اقترب من هاتفه.
problem-unknown-payee = هذا الهاتف لا يعرف هذا الشخص بعد.
problem-payee-behind = لم يعلم هاتف المستلم بأحدث أموالك بعد. جرّب مبلغًا أصغر، أو حاول مرة أخرى بعد أن تصله المستجدات.
problem-payee-no-room = لا مساحة في هاتف المستلم للتحقق من رصيدك. حاول مرة أخرى بعد أن يأتي أحد من مكان متصل.
problem-too-little = رصيدك لا يكفي.
problem-not-claimable = لا يمكن استلام هذه الدفعة الآن.
problem-bad-address = هذا ليس رمز كيستريل. تحقق منه وحاول مرة أخرى.
problem-own-code = هذا رمزك أنت.
problem-bad-note = الملاحظة سطر واحد من 100 حرف على الأكثر.
problem-bad-id = لا توجد دفعة كهذه.
problem-bad-amount = اكتب مبلغًا، مثل 12.50.
problem-too-large = هذا المبلغ أكبر من أن يُدفع هنا.
take-photo = التقط صورة له
qr-code = رمز QR
problem-no-code = لم يظهر أي رمز. قرّب الهاتف وحاول مرة أخرى.

## Buttons

back = رجوع
next = التالي
cancel = إلغاء
done = تم
save = حفظ
ok = حسنًا
copy = نسخ
copied = تم النسخ

## The agency's staff

problem-not-with-staff = للوكالة موظفون، فلا يجوز لشخص واحد فعل ذلك.
problem-sign-in = سجّل الدخول أولًا في لوحة الوكالة.

## The PIN

pin-ask = رقمك السري
pin-forgot = نسيت رقمي السري
problem-wrong-pin = هذا ليس رقمك السري.
problem-pin-wait = محاولات خاطئة كثيرة. ثواني الانتظار: { $number }
problem-pin-needed = تحتاج إلى رقمك السري لهذا.
