sim-title = محاكي كستريل
all-agree = كل العُقد الكاملة العاملة متفقة ({ $count })
views-differ = الأجهزة مختلفة، وعدد الآراء { $views }

## The map

map = الشبكة
valley = الوادي { $number }
name-ledger = السجل
name-gateway = البوابة { $number }
name-phone = الهاتف { $number }
name-cheat = المحتال { $number }
name-twin = { $person } { $number }
kind-light = خفيفة
cut-link = اقطع الوصلة بين { $a } و{ $b }
heal-link = أعد الوصلة بين { $a } و{ $b }

## The double spend

spend-title = المال نفسه مرتين
spend-about = لدى { $cheat } مفتاح واحد على هاتفين. ينقطع الواديان، فينفق كل ما لديه في كليهما.
spend-stage = جرّب إنفاقًا مزدوجًا
spend-again = جرّب مرة أخرى
spend-staging = أولًا تعود كل الوصلات ويحصل { $cheat } على بعض المال. ثم يأتي الفيضان.
spend-failed = تعذرت التجربة: { $why }
was-paid = وصل { $amount } إلى { $payee }
holds-proof = دليل الاحتيال
some-of = { $number } من { $all }
tally-light = محافظ خفيفة ليست طرفًا في الدفعة الفائزة، فلا تحكم عليها: { $count }
tally-behind = أجهزة متوقفة أو لم يصلها الخبر بعد: { $count }
lesson-known = انكشف { $cheat } من قبل، فربما وصل تحذير إلى من دفع لهم. شغّل المحاكي من جديد لتجرب محتالًا لا يعرفه أحد.
lesson-split = كل جانب يصدّق الدفعة التي رآها. أعد وصلة الجبل وشاهدهم يتفقون.
lesson-agreed = لم يصوّت أحد: البصمة الأصغر تفوز. وتبقى الدفعة مؤقتة حتى تعود وصلة القمر.
lesson-final = ثبّت السجل إحدى الدفعتين. لا شيء يزيحها الآن.

## Links and nodes

links-title = الوصلات
links-slow = بطيئة للمشاهدة
links-hint = انقر أي وصلة لقطعها أو إعادتها. النقاط تبيّن حركة البيانات.
cut-ridge = اقطع وصلة الجبل
heal-ridge = أعد وصلة الجبل
cut-uplinks = اقطع وصلات القمر
heal-uplinks = أعد وصلات القمر
nodes-title = الهواتف
nodes-hint = كل منها برنامج يعمل فعلًا. انقر أحدها لفتح محفظته أو لإيقافه. تعرف المحافظ واللوحة كل شخص بالرمز الذي تحت اسمه.
node-holds = عدد الكتل { $blocks }، والمؤقت منها { $provisional }.
node-holds-light = محفظة خفيفة: تحكم على دفعات صاحبها فقط. عدد الكتل { $blocks }.
node-starting = لم يُجب بعد.
node-down = توقف برنامجه، وقرصه محفوظ.
open-wallet = افتح المحفظة
open-console = افتح لوحة السجل
node-kill = أوقفه
node-restart = شغّله
