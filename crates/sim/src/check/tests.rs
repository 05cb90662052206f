//! A small sound record, and one doctored copy of it for each way in which the check can fail.

use super::record::Record;
use super::{Findings, Promise, check};

const HEAD: &str =
    "id,account,seq,prev,kind,to,amount,source,anchored,verdict,final,moved,forfeited,repays,face,name,winners\n";

/// The agency G grants 100 to each of A and C.
const BEFORE: &str = "\
G.0.a,G,0,,open,,,,1,applied,1,0
G.1.a,G,1,G.0.a,mint,,200,,1,applied,1,200
G.2.a,G,2,G.1.a,send,A,100,,1,applied,1,100
G.3.a,G,3,G.2.a,send,C,100,,1,applied,1,100
A.0.a,A,0,,open,,,,1,applied,1,0
A.1.a,A,1,A.0.a,receive,,,G.2.a,1,applied,1,100
B.0.a,B,0,,open,,,,1,applied,1,0
C.0.a,C,0,,open,,,,1,applied,1,0
C.1.a,C,1,C.0.a,receive,,,G.3.a,1,applied,1,100
";

/// A pays B. C pays both A and B with the same money, and the higher hash is anchored, after A's receive of it.
/// B spends the loser onward, and what she had is recovered for A.
const AFTER: &str = "\
A.2.a,A,2,A.1.a,send,B,10,,2,applied,1,10
B.1.a,B,1,B.0.a,receive,,,A.2.a,2,applied,1,10
C.2.f,C,2,C.1.a,send,A,100,,4,applied,1,100
C.2.a,C,2,C.1.a,send,B,100,,,lost,1,0
A.3.a,A,3,A.2.a,receive,,,C.2.f,3,applied,1,100
B.2.a,B,2,B.1.a,receive,,,C.2.a,5,bad-source,1,0
B.3.a,B,3,B.2.a,send,A,50,,5,unfunded,1,10
A.4.a,A,4,A.3.a,receive,,,B.3.a,6,bad-source,1,10
";

const POSTINGS: &str = "\
checkpoint,account,seq,id,change,late,forfeited
1,G,0,G.0.a,0,0
1,G,1,G.1.a,200,0
1,G,2,G.2.a,-100,0
1,G,3,G.3.a,-100,0
1,A,0,A.0.a,0,0
1,A,1,A.1.a,100,0
1,B,0,B.0.a,0,0
1,C,0,C.0.a,0,0
1,C,1,C.1.a,100,0
2,A,2,A.2.a,-10,0
2,B,1,B.1.a,10,0
3,A,3,A.3.a,0,0
4,C,2,C.2.f,-100,100
5,B,2,B.2.a,0,0
5,B,3,B.3.a,-10,0
6,A,4,A.4.a,10,
";

/// Written with single quotes, to be easy on the eye.
const HISTORY: &str = "\
{'t':0,'node':'l','event':'node','role':'ledger'}
{'t':0,'node':'a','event':'node','role':'phone','address':'A'}
{'t':0,'node':'b','event':'node','role':'phone','address':'B'}
{'t':0,'node':'c1','event':'node','role':'cheat','address':'C'}
{'t':0,'node':'c2','event':'node','role':'cheat','address':'C'}
{'t':2,'node':'a','event':'pay','key':'k1','to':'B','amount':10,'sent':1,'status':201,'told':{'id':'A.2.a','saved':true,'verdict':'applied','final':false}}
{'t':4,'node':'a','event':'payment','id':'A.2.a','sent':3,'status':200,'told':{'moved':10,'verdict':'applied','final':true}}
{'t':5,'node':'a','event':'pay','key':'k2','to':'B','amount':0,'sent':4,'status':422}
{'t':6,'node':'c1','event':'pay','key':'k3','to':'A','amount':100,'sent':5,'status':0}
{'t':6,'node':'c2','event':'pay','key':'k4','to':'B','amount':100,'sent':5,'status':201,'told':{'id':'C.2.a','saved':true,'verdict':'applied','final':false}}
{'t':8,'node':'b','event':'pay','key':'k5','to':'A','amount':50,'sent':7,'status':202,'told':{'id':'B.3.a','saved':false,'verdict':'applied','final':false}}
{'t':9,'node':'b','event':'account','address':'B','sent':8,'status':200,'told':{'balance':60,'final_balance':10,'forked':false}}
{'t':11,'node':'b','event':'history','id':'A.2.a','sent':10,'status':200,'told':{'with':'A','amount':10,'verdict':'applied','can_flip':true,'saved':true,'payer_forked':false,'advice':'accept'}}
{'t':20,'event':'settled'}
{'t':22,'node':'a','event':'account','address':'A','sent':21,'status':200,'told':{'balance':200,'final_balance':200,'forked':false}}
{'t':22,'node':'a','event':'status','sent':21,'status':200,'told':{'blocks':17,'provisional':0,'digest':'d'}}
{'t':22,'node':'b','event':'status','sent':21,'status':200,'told':{'digest':'d','blocks':17,'provisional':0}}
{'t':23,'node':'l','event':'status','sent':22,'status':200,'told':{'provisional':0,'digest':'d','blocks':17}}
{'t':23,'node':'c1','event':'status','sent':22,'status':200,'told':{'provisional':0,'digest':'d','blocks':17}}
{'t':23,'node':'c2','event':'status','sent':22,'status':200,'told':{'provisional':0,'digest':'d','blocks':17}}
{'t':23,'node':'b','event':'account','address':'B','sent':22,'status':200,'told':{'forked':false,'balance':0,'final_balance':0}}
{'t':23,'node':'c1','event':'account','address':'C','sent':22,'status':200,'told':{'forked':true,'balance':0,'final_balance':0,'standing':'arrears'}}
{'t':23,'node':'c2','event':'account','address':'C','sent':22,'status':200,'told':{'forked':true,'balance':0,'final_balance':0,'standing':'arrears'}}
{'t':24,'node':'a','event':'listing','sent':23,'status':200,'told':{'payments':[{'id':'B.3.a','verdict':'unfunded','can_flip':false,'moved':10},{'id':'C.2.f','verdict':'applied','can_flip':false,'moved':100}],'next':'3-2'}}
{'t':24,'node':'a','event':'listing','sent':23,'status':200,'told':{'payments':[{'id':'A.2.a','can_flip':false,'verdict':'applied','moved':10},{'id':'G.2.a','verdict':'applied','can_flip':false,'moved':100}]}}
{'t':24,'node':'b','event':'listing','sent':23,'status':200,'told':{'payments':[{'id':'A.2.a','verdict':'applied','can_flip':false,'moved':10},{'id':'C.2.a','verdict':'lost','can_flip':false,'moved':0},{'id':'B.3.a','verdict':'unfunded','can_flip':false,'moved':10}]}}
{'t':24,'node':'c1','event':'listing','sent':23,'status':200,'told':{'payments':[{'id':'C.2.f','verdict':'applied','moved':100,'can_flip':false},{'verdict':'lost','id':'C.2.a','can_flip':false,'moved':0},{'id':'G.3.a','verdict':'applied','can_flip':false,'moved':100}]}}
{'t':30,'node':'l','event':'dump','file':'dump.csv','last':true}
{'t':30,'node':'a','event':'dump','file':'a.csv','last':true}
{'t':30,'node':'b','event':'dump','file':'dump.csv','last':true}
{'t':30,'node':'c1','event':'dump','file':'dump.csv','last':true}
{'t':30,'node':'c2','event':'dump','file':'dump.csv','last':true}
";

/// In the file whose name starts so, replace this by that. An empty `this` appends a line.
type Edit = (&'static str, &'static str, &'static str);

/// Most rows here leave out the last columns.
fn with_empty_columns(table: &str) -> String {
    let width = |row: &str| row.split(',').count();
    let full = table.lines().next().map_or(0, width);
    table.lines().map(|row| format!("{row}{}\n", ",".repeat(full.saturating_sub(width(row))))).collect()
}

fn judge(edits: &[Edit]) -> Findings {
    let (folder, dump) = (tempfile::tempdir().unwrap(), [HEAD, BEFORE, AFTER].concat());
    for (name, mut text) in [
        ("before.csv", [HEAD, BEFORE].concat()),
        ("dump.csv", dump.clone()),
        ("a.csv", dump),
        ("postings.csv", POSTINGS.into()),
        ("history.jsonl", HISTORY.into()),
    ] {
        for (_, this, that) in edits.iter().filter(|(file, ..)| name.starts_with(file)) {
            assert!(text.contains(this), "{name} has no {this}");
            text = if this.is_empty() { format!("{text}{that}\n") } else { text.replace(this, that) };
        }
        if name.ends_with(".csv") {
            text = with_empty_columns(&text);
        }
        std::fs::write(folder.path().join(name), text.replace('\'', "\"")).unwrap();
    }
    check(&Record::read(folder.path()).unwrap())
}

fn breaks(promise: Promise, cases: &[(&str, &[Edit])]) {
    for (words, edits) in cases {
        let found = judge(edits).breaches;
        let is_found = found.iter().any(|(broken, evidence)| *broken == promise && evidence.contains(words));
        assert!(is_found, "expected {promise:?} with {words:?}, found {found:#?}");
    }
}

#[test]
fn the_sound_record_passes() {
    assert_eq!(judge(&[]).breaches, []);
}

#[test]
fn a_saved_payment_must_be_on_two_devices_and_stay() {
    let forgot = "{'t':9,'node':'a','event':'payment','id':'A.2.a','sent':8,'status':404}";
    breaks(
        Promise::Saved,
        &[
            ("never got it", &[("history", "'id':'C.2.a'", "'id':'C.2.b'")]),
            ("had been alone", &[("history", "", "{'t':0.5,'node':'a','event':'reach','reach':'alone'}")]),
            ("did not know it", &[("history", "", forgot)]),
        ],
    );
    let wiped = ("history", "", "{'t':7,'node':'a','event':'disk-lost'}");
    breaks(Promise::Finality, &[("denied it", &[("history", "", forgot), wiped])]);
    let cut_off = ("history", "", "{'t':7,'node':'a','event':'ledger-path','open':false}");
    assert_eq!(judge(&[("history", "", forgot), wiped, cut_off]).breaches, []);
}

#[test]
fn a_crash_must_leave_what_was_confirmed() {
    let cut = [
        "{'t':30,'node':'a','event':'dump','file':'dump.csv','last':false,'down_at':10}",
        "{'t':30,'node':'b','event':'dump','file':'dump.csv','last':false,'down_at':10}",
        "{'t':30,'node':'c1','event':'dump','file':'before.csv','last':false,'down_at':10}",
        "{'t':30,'node':'c2','event':'dump','file':'dump.csv','last':false,'down_at':10}",
        "{'t':30,'node':'l','event':'dump','file':'dump.csv','last':false,'down_at':10}",
    ]
    .map(|line| ("history", "", line));
    assert_eq!(judge(&cut).breaches, []);
    let [a, b, c2, l] = [
        ("'a','event':'dump','file':'dump.csv','last':false", "'a','event':'dump','file':'before.csv','last':false"),
        ("'b','event':'dump','file':'dump.csv','last':false", "'b','event':'dump','file':'before.csv','last':false"),
        ("'c2','event':'dump','file':'dump.csv','last':false", "'c2','event':'dump','file':'before.csv','last':false"),
        ("'l','event':'dump','file':'dump.csv','last':false", "'l','event':'dump','file':'before.csv','last':false"),
    ]
    .map(|(this, that)| ("history", this, that));
    let with = |forgetful: &[Edit]| [&cut, forgetful].concat();
    breaks(Promise::Saved, &[("off its disk", &with(&[a])), ("A.2.a on no other disk", &with(&[b, c2, l]))]);
    breaks(Promise::Finality, &[("took its anchor", &with(&[l]))]);
    let shown_as_saved = (
        "history",
        "'t':11,'node':'b','event':'history','id':'A.2.a','sent':10",
        "'t':7,'node':'b','event':'history','id':'A.2.a','sent':6",
    );
    breaks(Promise::Saved, &[("b confirmed A.2.a", &with(&[b, shown_as_saved]))]);
    // A ledger with a new disk is excused only until it anchors a newer payment.
    let wiped = |line| with(&[l, ("history", "", line)]);
    let excused = judge(&wiped("{'t':9,'node':'l','event':'disk-lost'}"));
    assert_eq!((excused.breaches, excused.unrepaired_ledgers), (vec![], 1));
    breaks(Promise::Finality, &[("took its anchor", &wiped("{'t':9,'node':'l','event':'disk-lost','mirror':true}"))]);
    breaks(Promise::Finality, &[("took its anchor", &wiped("{'t':0.5,'node':'l','event':'disk-lost'}"))]);
}

#[test]
fn nodes_must_agree_with_the_rule_and_each_other() {
    let unanchored = ("a.csv", "send,A,100,,4,applied,1", "send,A,100,,,applied,0");
    breaks(
        Promise::Agreement,
        &[
            ("B.3.a is Applied", &[("dump", "unfunded", "applied")]),
            ("B.2.a is Applied", &[("dump", "bad-source", "applied")]),
            ("says Unfunded, final, moved 10", &[("dump", "unfunded,1,10", "unfunded,1,0")]),
            ("C.2.f is Applied, provisional, moved 100, forfeited 0, and the rule says Lost", &[unanchored]),
            (
                "A.3.a is Applied, final, moved 100, forfeited 0, and the rule says BadSource, provisional",
                &[unanchored],
            ),
            ("says BadSource", &[("dump", "", "A.5.a,A,5,A.4.a,receive,,,C.2.f,,applied,0,100")]),
            ("says Waiting", &[("dump", "", "A.6.a,A,6,A.5.a,send,B,1,,,applied,0,1")]),
            ("says Lost, final", &[("dump", "", "C.3.a,C,3,C.2.a,send,B,1,,,lost,0,0")]),
            ("does not fit its chain", &[("dump", "B.3.a,B,3,B.2.a", "B.3.a,B,3,B.1.a")]),
            ("a has None", &[("a.csv", "C.2.a,C,2,C.1.a,send,B,100,,,lost,1,0\n", "")]),
            ("left no last dump", &[("history", "'a.csv','last':true", "'a.csv','last':false")]),
            ("b ended with", &[("history", "{'digest':'d'", "{'digest':'e'")]),
            ("ended with 200", &[("history", "'balance':200", "'balance':201")]),
            ("never forked", &[("history", "10,'forked':false", "10,'forked':true")]),
        ],
    );
}

#[test]
fn balances_must_not_go_negative_nor_blocks_vanish() {
    breaks(
        Promise::Balances,
        &[
            ("negative", &[("history", "'balance':60", "'balance':-40")]),
            ("overdraws", &[("postings", "B.3.a,-10", "B.3.a,-50")]),
            ("kept its disk", &[("dump", "B.3.a,B,3,B.2.a,send,A,50,,5,unfunded,1,10\n", "")]),
            ("is gone", &[("before", "", "D.0.a,D,0,,open,,,,,applied,0,0")]),
            ("all mint", &[("dump", "", "A.5.a,A,5,A.4.a,mint,,5,,,applied,0,5")]),
            ("nobody forked", &[("dump", "C.2.a,C,2,C.1.a,send,B,100,,,lost,1,0\n", "")]),
        ],
    );
}

#[test]
fn the_ledger_must_post_each_winner_once_and_in_order() {
    breaks(
        Promise::Settlement,
        &[
            ("a repeat", &[("postings", "", "6,B,3,B.3.a,0,0")]),
            ("out of order", &[("postings", "5,B,2,B.2.a,0,0\n", ""), ("postings", "", "5,B,2,B.2.a,0,0")]),
            ("a later checkpoint", &[("postings", "5,B,3,B.3.a,-10,0\n", ""), ("postings", "", "5,B,3,B.3.a,-10,0")]),
            ("not the change", &[("postings", "B.1.a,10", "B.1.a,11")]),
            // A receive that is posted before its send must bring nothing yet.
            ("not the change", &[("postings", "A.3.a,0,0", "A.3.a,100,0")]),
            ("not the late credit", &[("postings", "-100,100", "-100,0")]),
            ("not the late credit", &[("postings", "A.2.a,-10,0", "A.2.a,-10,10")]),
            ("not the late credit", &[("postings", "-100,100", "-100,110,-10")]),
            // The parts add up, but A has no forced send that could take any of it.
            ("leave A 160 cents, and the lien leaves 200", &[("postings", "-100,100", "-100,60,40")]),
            ("not anchored there", &[("postings", "C.2.f", "C.2.a")]),
            ("never posted", &[("postings", "5,B,3,B.3.a,-10,0\n", "")]),
            ("could still fall", &[("dump", "C.2.a,5,bad", "C.2.a,1,bad")]),
            ("a.csv has", &[("a.csv", ",5,unfunded", ",6,unfunded")]),
            ("a.csv has", &[("a.csv", "C.2.f,3,applied,1,100", "C.2.f,2,waiting,0,0")]),
            ("never turned final", &[("dump", ",5,unfunded,1", ",,unfunded,0")]),
        ],
    );
}

#[test]
fn final_must_never_change() {
    let again = "{'t':9,'node':'a','event':'payment','id':'A.2.a','sent':8,'status':200,'told':{'moved':10,'verdict':'applied','final':false}}";
    let flipped = "'id':'C.2.a','saved':true,'verdict':'applied','final':true";
    breaks(
        Promise::Finality,
        &[
            ("and it ended as", &[("history", "'id':'C.2.a','saved':true,'verdict':'applied','final':false", flipped)]),
            ("and it ended as", &[("history", "'moved':10", "'moved':9")]),
            ("and as provisional", &[("history", "", again)]),
            ("before a ledger could", &[("history", "", "{'t':0.5,'node':'l','event':'reach','reach':'down'}")]),
            ("no checkpoint left", &[("history", "'final_balance':10,", "'final_balance':110,")]),
        ],
    );
}

/// Whether the rule gives just the outcomes that these rows have, after the grants.
fn follows_the_rule(rows: &[&str]) -> bool {
    let rows = rows.join("\n") + "\n";
    let found = judge(&[("a.csv", AFTER, rows.leak())]).breaches;
    !found.iter().any(|(_, evidence)| evidence.contains("the rule says"))
}

#[test]
fn a_named_winner_makes_its_rival_final_and_must_be_the_ledgers() {
    let loser = "C.2.a,C,2,C.1.a,send,B,100,,,lost,1,0,,,,,C.2.f";
    assert!(follows_the_rule(&[loser]));
    assert!(!follows_the_rule(&["C.2.a,C,2,C.1.a,send,B,100,,,lost,1,0"]));
    assert!(!follows_the_rule(&["C.2.a,C,2,C.1.a,send,B,100,,,applied,0,100,,,,,C.2.f"]));
    let is_unsettled = |row: &str| {
        let found = judge(&[("a.csv", AFTER, format!("{row}\n").leak())]).breaches;
        found.iter().any(|(promise, _)| *promise == Promise::Settlement)
    };
    assert!(!is_unsettled(loser));
    assert!(is_unsettled(&loser.replace("C.2.f", "C.2.b")));
}

#[test]
fn a_waiting_receive_holds_up_only_the_sends_that_need_it() {
    let (receive, covered) =
        ("A.2.a,A,2,A.1.a,receive,,,C.9.a,,waiting,0,0", "A.3.a,A,3,A.2.a,send,B,60,,,applied,0,60");
    let uncovered = "A.4.a,A,4,A.3.a,send,B,60,,,waiting,0,0";
    assert!(follows_the_rule(&[receive, covered, uncovered, "A.5.a,A,5,A.4.a,send,B,1,,,waiting,0,0"]));
    assert!(!follows_the_rule(&[receive, covered, uncovered, "A.5.a,A,5,A.4.a,send,B,1,,,applied,0,1"]));
    assert!(!follows_the_rule(&[receive, covered, "A.4.a,A,4,A.3.a,send,B,60,,,unfunded,0,40"]));
}

#[test]
fn an_anchored_send_cannot_spend_money_that_came_late() {
    let (receive, late) =
        ("A.2.a,A,2,A.1.a,receive,,,C.2.a,2,applied,1,50", "C.2.a,C,2,C.1.a,send,A,50,,3,applied,1,50");
    let forced = "A.3.a,A,3,A.2.a,send,B,120,,2,unfunded,1,100,20";
    assert!(follows_the_rule(&[receive, late, forced, "A.4.a,A,4,A.3.a,send,B,50,,3,unfunded,1,30"]));
    assert!(!follows_the_rule(&[receive, late, forced, "A.4.a,A,4,A.3.a,send,B,50,,3,applied,1,50"]));
    assert!(!follows_the_rule(&[receive, late, "A.3.a,A,3,A.2.a,send,B,120,,2,unfunded,1,100,0"]));
    assert!(!follows_the_rule(&[receive, late, "A.3.a,A,3,A.2.a,send,B,120,,2,applied,1,120"]));
    assert!(follows_the_rule(&[receive, late, "A.3.a,A,3,A.2.a,send,B,120,,3,applied,1,120"]));
}

#[test]
fn only_cheating_may_change_a_verdict() {
    let waiting = "{'t':9,'node':'a','event':'payment','id':'A.2.a','sent':8,'status':200,'told':{'moved':0,'verdict':'waiting','final':false}}";
    let rejected = "'id':'A.2.a','saved':true,'verdict':'unfunded'";
    breaks(
        Promise::Stability,
        &[
            ("a at 2.00 s had A.2.a", &[("history", "'id':'A.2.a','saved':true,'verdict':'applied'", rejected)]),
            ("a.csv had B.1.a", &[("a.csv", "A.2.a,2,applied,1,10", "A.2.a,,bad-source,0,0")]),
            ("waiting again", &[("history", "", waiting)]),
        ],
    );
    // A crash excuses the change of verdict, but not the loss of finality.
    let crashed = judge(&[("history", "", waiting), ("history", "", "{'t':7,'node':'a','event':'crash'}")]);
    assert_eq!(Vec::from_iter(crashed.breaches.iter().map(|breach| breach.0)), [Promise::Finality]);
}

#[test]
fn a_bounce_must_enrich_nobody_and_cost_only_what_the_cheat_failed_to_pay() {
    // B pays all that she believed she had, and it bounces. As under the first rule, she keeps her own 10 cents.
    let spends_all = ("dump", "send,A,50,", "send,A,110,");
    breaks(
        Promise::Losses,
        &[
            ("B has 10 cents", &[spends_all, ("postings", "B.3.a,-10", "B.3.a,0")]),
            ("lost 110 cents", &[("postings", "A.4.a,10", "A.4.a,0")]),
            ("lost 200 cents", &[("postings", "-100,100", "-100,0")]),
        ],
    );
}

#[test]
fn a_key_must_sign_one_block_and_a_refusal_none() {
    let second = "{'t':9,'node':'a','event':'pay','key':'k1','to':'B','amount':10,'sent':8,'status':201,'told':{'id':'A.5.a','saved':true,'verdict':'applied','final':false}}";
    let shared = "{'t':9,'node':'a','event':'pay','key':'k9','to':'B','amount':10,'sent':8,'status':201,'told':{'id':'A.2.a','saved':true,'verdict':'applied','final':true}}";
    let refused = "{'t':9,'node':'a','event':'pay','key':'k1','to':'B','amount':10,'sent':8,'status':422}";
    breaks(
        Promise::Contract,
        &[
            ("k1 signed {", &[("history", "", second)]),
            ("another key share", &[("history", "", shared)]),
            ("had already signed", &[("history", "", refused)]),
            ("no request accounts", &[("history", "'sent':5,'status':0", "'sent':5,'status':422")]),
            ("no request accounts", &[("history", "'sent':5,'status':0", "'sent':5,'status':503")]),
            ("no request accounts", &[("dump", "", "C.3.a,C,3,C.2.f,send,A,100,,,unfunded,0,0")]),
            ("was answered with", &[("history", "'amount':50", "'amount':51")]),
            ("cannot be paid", &[("history", "'amount':50", "'amount':0")]),
            ("cannot be paid", &[("history", "'to':'A','amount':50", "'to':'Z','amount':50")]),
            ("a good payment", &[("history", "'amount':0", "'amount':3")]),
            ("can have forgotten", &[("history", "'status':422", "'status':409")]),
            ("no answer of the contract", &[("history", "'status':422", "'status':500")]),
            ("did not say what", &[("history", "'moved':10,", "")]),
            ("with saved=false", &[("history", "'status':202", "'status':201")]),
            ("a answered", &[("history", "", "{'t':23,'node':'a','event':'status','sent':22,'status':503}")]),
        ],
    );
}

#[test]
fn an_honest_fork_is_excused_only_by_a_lost_disk_and_a_missing_neighbour() {
    let honest = ("history", "'c1','event':'node','role':'cheat'", "'c1','event':'node','role':'phone'");
    let wiped = ("history", "", "{'t':1,'node':'c1','event':'disk-lost'}");
    let missing = ("history", "", "{'t':2,'node':'c1','event':'reach','reach':'some'}");
    breaks(
        Promise::NoFork,
        &[("c1 forked", &[honest]), ("c1 forked", &[honest, wiped]), ("c1 forked", &[honest, missing])],
    );
    let signed_first = ("history", "'t':6,'node':'c2'", "'t':6,'node':'c1'");
    let missing_later = ("history", "", "{'t':7,'node':'c1','event':'reach','reach':'some'}");
    let back = ("history", "", "{'t':2,'node':'c1','event':'reach','reach':'all'}");
    breaks(Promise::NoFork, &[("c1 forked", &[honest, wiped, back, signed_first, missing_later])]);
    let no_excuse = ("history", "", "{'t':1,'node':'c1','event':'no-excuse'}");
    breaks(Promise::NoFork, &[("c1 forked", &[honest, wiped, missing, no_excuse])]);
    let findings = judge(&[honest, wiped, missing]);
    assert_eq!((findings.breaches, findings.excused_forks), (vec![], 1));
}

const HONEST: Edit = ("history", "'c1','event':'node','role':'cheat'", "'c1','event':'node','role':'phone'");

#[test]
fn an_honest_payers_saved_payment_may_lose_only_to_a_fork_that_is_excused() {
    let pays_both = ("history", "'t':6,'node':'c2'", "'t':6,'node':'c1'");
    let old = ("history", "", "{'t':1,'node':'c1','event':'disk-lost'}");
    breaks(Promise::Saved, &[("C.2.a was saved, and it lost", &[HONEST, pays_both, old])]);
    let missing = ("history", "", "{'t':2,'node':'c1','event':'reach','reach':'some'}");
    let findings = judge(&[HONEST, pays_both, old, missing]);
    assert_eq!((findings.breaches, findings.excused_losses), (vec![], 1));
}

#[test]
fn a_fork_of_an_anchored_block_is_excused_only_on_an_old_disk_with_the_ledger_out_of_reach() {
    let anchored = (
        "history",
        "",
        "{'t':10,'node':'a','event':'payment','id':'C.2.f','sent':9,'status':200,'told':{'verdict':'applied','final':true}}",
    );
    let old = ("history", "", "{'t':12,'node':'c1','event':'disk-lost'}");
    let wiped = ("history", "", "{'t':12,'node':'c1','event':'disk-lost','empty':true}");
    let missing = ("history", "", "{'t':13,'node':'c1','event':'reach','reach':'some'}");
    let cut_off = ("history", "", "{'t':13,'node':'c1','event':'ledger-path','open':false}");
    breaks(
        Promise::NoFork,
        &[
            ("c1 forked", &[HONEST, anchored, old, missing]),
            ("c1 forked", &[HONEST, anchored, wiped, missing, cut_off]),
        ],
    );
    assert_eq!(judge(&[HONEST, anchored, old, missing, cut_off]).excused_forks, 1);
    assert_eq!(judge(&[HONEST, wiped, missing]).excused_forks, 1);
}

#[test]
fn a_wiped_wallet_signs_nothing_until_it_can_reach_the_ledger() {
    let wiped = ("history", "", "{'t':6.5,'node':'b','event':'disk-lost','empty':true}");
    let cut_off = ("history", "", "{'t':6,'node':'b','event':'ledger-path','open':false}");
    breaks(Promise::NoFork, &[("no path to the ledger", &[wiped, cut_off])]);
    let healed = ("history", "", "{'t':6.8,'node':'b','event':'ledger-path','open':true}");
    assert!(judge(&[wiped, cut_off, healed]).breaches.iter().all(|(promise, _)| *promise != Promise::NoFork));
}

#[test]
fn an_empty_node_must_not_answer_before_it_has_met_a_peer() {
    let wiped = ("history", "", "{'t':7.5,'node':'b','event':'disk-lost','empty':true}");
    let alone = ("history", "", "{'t':7.4,'node':'b','event':'reach','reach':'alone'}");
    let denied = ("history", "", "{'t':9,'node':'b','event':'account','address':'A','sent':8,'status':404}");
    breaks(Promise::Contract, &[("had met nobody", &[wiped, alone]), ("denied that", &[denied])]);
    assert_eq!(judge(&[wiped]).breaches, []);
}

#[test]
fn a_balance_must_include_the_shared_history_and_a_ledger_must_not_deny_an_account_that_it_has() {
    let early = "{'t':9,'node':'b','event':'account','address':'A','sent':8,'status':200,'told':{'balance':0,'final_balance':0,'forked':false}}";
    let denied = ("history", "", "{'t':12,'node':'l','event':'account','address':'B','sent':11,'status':404}");
    breaks(Promise::Contract, &[("leaves out the grant", &[("history", "", early)]), ("l denied", &[denied])]);
    assert_eq!(judge(&[denied, ("history", "'final_balance':10,", "'final_balance':0,")]).breaches, []);
}

#[test]
fn between_two_crashes_nothing_may_be_forgotten() {
    let payment = [
        (
            "history",
            "",
            "{'t':7,'node':'c1','event':'payment','id':'A.2.a','sent':6,'status':200,'told':{'moved':10,'verdict':'applied','final':false}}",
        ),
        ("history", "", "{'t':9,'node':'c1','event':'payment','id':'A.2.a','sent':8,'status':404}"),
    ];
    let fork = [
        (
            "history",
            "",
            "{'t':7,'node':'c1','event':'account','address':'C','sent':6,'status':200,'told':{'balance':0,'final_balance':0,'forked':true}}",
        ),
        (
            "history",
            "",
            "{'t':9,'node':'c1','event':'account','address':'C','sent':8,'status':200,'told':{'balance':0,'final_balance':0,'forked':false}}",
        ),
    ];
    breaks(Promise::Balances, &[("knew the payment", &payment), ("knew the fork", &fork)]);
    let crash = [("history", "", "{'t':7.5,'node':'c1','event':'crash'}")];
    assert_eq!(judge(&[&payment[..], &fork, &crash].concat()).breaches, []);
}

#[test]
fn a_debtor_must_end_flagged_and_a_solvent_honest_owner_must_not() {
    let flag = |standing| [("history", "200,'forked':false", standing)];
    breaks(
        Promise::Standing,
        &[
            ("has not paid", &[("history", "'standing':'arrears'", "'standing':'good'")]),
            ("honest and solvent", &flag("200,'forked':false,'standing':'conflict'")),
            ("whose owner is honest", &[("history", "10,'forked':false", "10,'forked':false,'standing':'cheat'")]),
        ],
    );
}

#[test]
fn a_payee_must_be_told_the_truth() {
    breaks(
        Promise::Advice,
        &[
            ("not what was paid", &[("history", "'with':'A','amount':10", "'with':'A','amount':7")]),
            ("not what was paid", &[("history", "'with':'A'", "'with':'C'")]),
            ("must mean rejected", &[("history", "'accept'", "'refuse'")]),
            ("must mean rejected", &[("history", "'applied','can_flip'", "'lost','can_flip'")]),
            ("must mean rejected", &[("history", "'applied',", "'waiting','shown':'unfunded',")]),
            ("not safe", &[("history", "'applied','can_flip'", "'waiting','can_flip'")]),
            ("not safe", &[("history", "'applied',", "'waiting','shown':'applied','check':'unchecked',")]),
            ("not safe", &[("history", "'applied',", "'waiting','shown':'waiting','check':'passed',")]),
            ("not safe", &[("history", "'payer_forked':false", "'payer_forked':true")]),
            ("not safe", &[("history", "'payer_forked':false", "'payer_forked':false,'origin':'cheat'")]),
            ("not safe", &[("history", "'payer_forked':false", "'payer_forked':false,'origin':'conflict'")]),
            ("not safe", &[("history", "'can_flip':true,'saved':true", "'can_flip':true,'saved':false")]),
        ],
    );
    let forgot = "{'t':13,'node':'b','event':'history','id':'A.2.a','sent':12,'status':404}";
    let unknown = ("history", "'history','id':'A.2.a'", "'history','id':'A.2.b'");
    breaks(Promise::Saved, &[("never got it", &[unknown]), ("did not know it", &[("history", "", forgot)])]);
    let wrong = ("history", "'applied','can_flip':true", "'unfunded','can_flip':false");
    breaks(Promise::Finality, &[("and it ended as", &[wrong])]);
    breaks(Promise::Balances, &[("honest and funded", &[wrong])]);
}

#[test]
fn a_retry_on_a_new_disk_must_not_pay_again() {
    let wiped = ("history", "", "{'t':7,'node':'a','event':'disk-lost'}");
    let stopped = "{'t':9,'node':'a','event':'pay','key':'k1','to':'B','amount':10,'sent':8,'status':409}";
    assert_eq!(judge(&[wiped, ("history", "", stopped)]).breaches, []);
    let unanswered = ("history", "'status':409", "'status':0");
    let again = ("dump", "", "A.5.a,A,5,A.4.a,send,B,10,,,applied,0,10");
    breaks(
        Promise::Contract,
        &[
            ("2 times", &[wiped, ("history", "", stopped), unanswered, again]),
            ("whose key it knew", &[("history", "", stopped)]),
        ],
    );
}

#[test]
fn a_grant_must_be_paid_once() {
    let agency = ("history", "", "{'t':0,'node':'g','event':'node','role':'agency','address':'G'}");
    let grant = ("history", "", "{'t':1,'node':'g','event':'grant','to':'B','amount':5}");
    let first = ("dump", "", "G.4.a,G,4,G.3.a,send,B,5,,,unfunded,0,0");
    let second = ("dump", "", "G.5.a,G,5,G.4.a,send,B,5,,,unfunded,0,0");
    breaks(
        Promise::Contract,
        &[
            ("paid 0 times", &[agency, grant]),
            ("paid 1 times", &[agency, first]),
            ("paid 2 times", &[agency, grant, first, second]),
        ],
    );
    assert!(judge(&[agency, grant, first]).breaches.iter().all(|(promise, _)| *promise != Promise::Contract));
}

#[test]
fn the_run_must_end_well() {
    breaks(
        Promise::Running,
        &[
            ("it died", &[("history", "", "{'t':9,'node':'a','event':'trouble','what':'it died'}")]),
            ("never says", &[("history", "{'t':20,'event':'settled'}\n", "")]),
            ("unclaimed", &[("dump", "A.3.a,A,3,A.2.a,receive,,,C.2.f,3,applied,1,100\n", "")]),
            ("B.3.a is unclaimed", &[("dump", "A.4.a,A,4,A.3.a,receive,,,B.3.a,6,bad-source,1,10\n", "")]),
        ],
    );
}

/// Phone `a` as a light wallet. Its dump is then a part of the ledger's.
const LIGHT: Edit = ("history", "'role':'phone','address':'A'", "'role':'phone','address':'A','light':true");

#[test]
fn a_light_wallet_need_know_only_its_owners_payments() {
    let ask = |line| [LIGHT, ("history", "", line)];
    for line in [
        "{'t':22,'node':'a','event':'payment','id':'C.2.a','sent':21,'status':404}",
        "{'t':22,'node':'a','event':'payment','id':'G.3.a','sent':21,'status':200,'told':{'moved':0,'verdict':'waiting','final':false}}",
        "{'t':22,'node':'a','event':'account','address':'B','sent':21,'status':404}",
    ] {
        assert_eq!(judge(&ask(line)).breaches, []);
        assert_ne!(judge(&[("history", "", line)]).breaches, [], "a full node may not answer {line}");
    }
    for (promise, words, line) in [
        (Promise::Contract, "answered", "{'t':22,'node':'a','event':'payment','id':'C.2.f','sent':21,'status':404}"),
        (Promise::Contract, "answered", "{'t':9,'node':'a','event':'history','id':'C.2.a','sent':8,'status':410}"),
        (Promise::Contract, "denied", "{'t':9,'node':'a','event':'account','address':'A','sent':8,'status':404}"),
        (
            Promise::Finality,
            "ended as",
            "{'t':22,'node':'a','event':'payment','id':'C.2.f','sent':21,'status':200,'told':{'moved':100,'verdict':'applied','final':false}}",
        ),
        (
            Promise::Finality,
            "ended as",
            "{'t':9,'node':'a','event':'payment','id':'C.2.a','sent':8,'status':200,'told':{'moved':100,'verdict':'applied','final':true}}",
        ),
        (
            Promise::Stability,
            "no cheat in its past",
            "{'t':9,'node':'a','event':'payment','id':'G.3.a','sent':8,'status':200,'told':{'moved':0,'verdict':'unfunded','final':false}}",
        ),
        (
            Promise::Agreement,
            "ended with",
            "{'t':22,'node':'a','event':'status','sent':21,'status':200,'told':{'blocks':5,'provisional':1,'digest':''}}",
        ),
    ] {
        breaks(promise, &[(words, &ask(line))]);
    }
}

#[test]
fn a_light_wallets_dump_may_lack_blocks_but_not_misjudge_them() {
    assert_eq!(judge(&[LIGHT, ("a.csv", "B.1.a,B,1,B.0.a,receive,,,A.2.a,2,applied,1,10\n", "")]).breaches, []);
    breaks(
        Promise::Agreement,
        &[
            ("a.csv has", &[LIGHT, ("a.csv", "6,bad-source,1,10", "6,bad-source,1,0")]),
            ("a.csv has", &[LIGHT, ("a.csv", "send,B,10,,2,applied,1,10", "send,B,10,,2,applied,0,10")]),
        ],
    );
    breaks(Promise::Balances, &[("never got", &[LIGHT, ("a.csv", "", "B.4.a,B,4,B.3.a,send,A,1,,,waiting,0,0")])]);

    let crashed = ("history", "", "{'t':30,'node':'a','event':'dump','file':'before.csv','last':false,'down_at':2.5}");
    let no_uplink = ("history", "", "{'t':0.5,'node':'l','event':'reach','reach':'alone'}");
    breaks(Promise::Saved, &[("took it off its disk", &[LIGHT, crashed, no_uplink])]);
}

#[test]
fn every_phone_must_be_seen_to_end_with_all_its_payments_final() {
    let no_payment = ("history", ",{'id':'C.2.f','verdict':'applied','can_flip':false,'moved':100}", "");
    let no_grant = ("history", ",{'id':'G.2.a','verdict':'applied','can_flip':false,'moved':100}", "");
    breaks(
        Promise::NobodyBehind,
        &[
            ("a lists", &[("history", "'id':'A.2.a','can_flip':false", "'id':'A.2.a','can_flip':true")]),
            ("b lists", &[("history", "'id':'C.2.a','verdict':'lost'", "'id':'C.2.a','verdict':'applied'")]),
            ("a does not list", &[no_payment]),
            ("a does not list", &[LIGHT, no_payment]),
            ("a does not list", &[no_grant]),
            (
                "b does not list",
                &[("history", "'node':'b','event':'listing','sent':23", "'node':'b','event':'listing','sent':19")],
            ),
            ("c1 told no last status", &[("history", "'node':'c1','event':'status'", "'node':'c2','event':'status'")]),
            ("b told no last balance", &[("history", "'t':23,'node':'b'", "'t':23,'node':'l'")]),
        ],
    );
    assert_eq!(judge(&[LIGHT, no_grant]).breaches, []);
}

#[test]
fn a_checkpoint_that_was_destroyed_with_both_disks_may_be_renumbered_and_no_more() {
    let destroyed = [
        "{'t':12,'node':'l','event':'reach','reach':'alone'}",
        "{'t':12.5,'node':'l','event':'reach','reach':'down'}",
        "{'t':12.6,'node':'l','event':'disk-lost'}",
        "{'t':12.7,'node':'l','event':'disk-lost'}",
        "{'t':13,'node':'l','event':'reach','reach':'all'}",
        "{'t':30,'node':'l','event':'dump','file':'a.csv','last':false,'down_at':12.5}",
    ]
    .map(|line| ("history", "", line));
    let only_the_ledger = ("history", "'file':'a.csv','last':true", "'file':'dump.csv','last':true");
    let with = |edit: Edit| [&destroyed[..], &[only_the_ledger, edit]].concat();
    let excused = judge(&with(("a.csv", "B.3.a,6,bad-source", "B.3.a,5,bad-source")));
    assert_eq!((excused.breaches, excused.renumbered), (Vec::new(), 1));

    let shared = with(("a.csv", "A.2.a,2,applied", "A.2.a,3,applied"));
    breaks(Promise::Settlement, &[("a.csv has", &shared)]);
    let verdict = "{'t':12.2,'node':'l','event':'payment','id':'C.2.a','sent':12.1,'status':200,'told':{'moved':100,'verdict':'applied','final':true}}";
    let balance = "{'t':12.2,'node':'l','event':'account','address':'A','sent':12.1,'status':200,'told':{'balance':7,'final_balance':7,'forked':false}}";
    let [verdict, balance] = [verdict, balance].map(|line| with(("history", "", line)));
    breaks(Promise::Finality, &[("and it ended as", &verdict), ("no checkpoint left", &balance)]);
}

#[test]
fn a_lost_send_is_repaid_exactly_once() {
    let honest: Edit = ("history", "'role':'cheat'", "'role':'phone'");
    let with_money: Edit = ("dump", "", "C.3.a,C,3,C.2.f,mint,,300,,7,applied,1,300");
    let repaid: Edit = ("dump", "", "C.4.a,C,4,C.3.a,send,B,100,,7,applied,1,100,,C.2.a,100");
    let in_part: Edit = ("dump", "", "C.4.a,C,4,C.3.a,send,B,99,,7,applied,1,99,,C.2.a,100");
    let again: Edit = ("dump", "", "C.5.a,C,5,C.4.a,send,B,1,,7,applied,1,1,,C.2.a,100");
    let retried: Edit = ("dump", "", "C.5.a,C,5,C.4.a,send,B,100,,7,applied,1,100");
    assert!(judge(&[honest, with_money, repaid]).breaches.iter().all(|(promise, _)| *promise != Promise::Debts));
    breaks(
        Promise::Debts,
        &[
            ("has not repaid", &[honest, with_money]),
            ("has not repaid", &[honest, with_money, in_part]),
            ("makes 101 cents", &[honest, with_money, repaid, again]),
            ("have moved 200 cents", &[honest, with_money, repaid, retried]),
        ],
    );
}

#[test]
fn a_discharge_counts_only_if_each_order_has_a_payment() {
    let honest: Edit = ("history", "'role':'cheat'", "'role':'phone'");
    let with_money: Edit = ("dump", "", "C.3.a,C,3,C.2.f,mint,,300,,7,applied,1,300");
    let rival: Edit = ("dump", "", "C.4.a,C,4,C.3.a,send,B,100,,7,applied,1,100");
    let discharge: Edit = ("dump", "", "C.5.a,C,5,C.4.a,send,C,1,,7,applied,1,1,,,,discharge:C.2.a:4");
    let line = "{'t':8,'node':'c2','event':'pay','key':'k9','to':'B','amount':100,'sent':7,'status':201,'told':{'id':'C.4.a','saved':true,'verdict':'applied','final':false}}";
    let (ordered, same_key): (Edit, Edit) = (("history", "", line), ("history", "'k9'", "'k4'"));
    let retried = judge(&[honest, with_money, rival, discharge, ordered, same_key]);
    assert!(retried.breaches.iter().all(|(promise, _)| *promise != Promise::Debts));
    breaks(
        Promise::Debts,
        &[
            ("has not repaid", &[honest, with_money, discharge]),
            ("has not repaid", &[honest, with_money, rival, discharge, ordered]),
        ],
    );
}

#[test]
fn only_the_agency_repays_another_accounts_send_and_only_one_that_exists() {
    let by_agency: Edit = ("dump", "", "G.4.a,G,4,G.3.a,send,B,100,,7,applied,1,100,,C.2.a,100");
    let by_cheat: Edit = ("dump", "", "C.3.a,C,3,C.2.f,send,B,100,,7,unfunded,1,0,,A.9.a,100");
    let by_stranger: Edit = ("dump", "", "A.5.a,A,5,A.4.a,send,B,100,,7,applied,1,100,,C.2.a,100");
    let invented: Edit = ("dump", "", "A.5.a,A,5,A.4.a,send,B,100,,7,applied,1,100,,C.9.a,100");
    let invented_by_agency: Edit = ("dump", "", "G.4.a,G,4,G.3.a,send,B,100,,7,applied,1,100,,C.9.a,100");
    for allowed in [by_agency, by_cheat] {
        assert!(judge(&[allowed]).breaches.iter().all(|(promise, _)| *promise != Promise::Debts));
    }
    for lie in [by_stranger, invented, invented_by_agency] {
        breaks(Promise::Debts, &[("no debt of its payer's", &[lie])]);
    }
}

#[test]
fn only_a_cut_off_old_disk_may_deny_a_final_payment() {
    let shown = "{'t':12,'node':'b','event':'payment','id':'G.2.a','sent':11,'status':200,'told':{'moved':100,'verdict':'applied','final':true}}";
    let denied = ("history", "", "{'t':16,'node':'b','event':'payment','id':'G.2.a','sent':15,'status':404}");
    let old = ("history", "", "{'t':13,'node':'b','event':'disk-lost'}");
    let wiped = ("history", "", "{'t':13,'node':'b','event':'disk-lost','empty':true}");
    let cut_off = ("history", "", "{'t':12.5,'node':'b','event':'ledger-path','open':false}");
    let shown = ("history", "", shown);
    breaks(Promise::Finality, &[("denied it", &[shown, old, denied]), ("denied it", &[shown, cut_off, wiped, denied])]);
    let excused = judge(&[shown, cut_off, old, denied]);
    assert_eq!((excused.breaches, excused.excuses["a cut-off old disk has forgotten a final payment"]), (vec![], 1));
}

#[test]
fn a_running_node_may_not_stay_silent() {
    let first = ("history", "", "{'t':6,'node':'b','event':'status','sent':1,'status':0,'error':'timed out'}");
    let long = ("history", "", "{'t':40,'node':'b','event':'status','sent':2,'status':0,'error':'timed out'}");
    assert_eq!(judge(&[first]).breaches, []);
    breaks(Promise::Running, &[("answered nothing", &[first, long])]);
}

#[test]
fn the_spendable_balance_is_judged() {
    let line = "{'t':9,'node':'a','event':'account','address':'A','sent':8,'status':200,'told':{'balance':100,'shown':-1,'final_balance':100,'forked':false}}";
    breaks(Promise::Balances, &[("negative", &[("history", "", line)])]);
}

#[test]
fn in_a_run_that_never_settled_a_balance_may_leave_out_a_send_that_the_ledger_lacks_and_no_more() {
    let paid = "{'t':12,'node':'a','event':'pay','key':'k9','to':'B','amount':30,'sent':11,'status':0}";
    let sixty = "{'t':14,'node':'a','event':'account','address':'A','sent':13,'status':200,'told':{'balance':60,'final_balance':0,'forked':false}}";
    let (paid, sixty) = (("history", "", paid), ("history", "", sixty));
    let unsettled = ("history", "'event':'settled'", "'event':'at-rest'");
    let leaves_out_grant = |edits: &[Edit]| format!("{:?}", judge(edits).breaches).contains("leaves out the grant");
    assert!(!leaves_out_grant(&[paid, sixty, unsettled]));
    assert!(leaves_out_grant(&[
        paid,
        sixty,
        unsettled,
        ("history", "'balance':60,'final_balance':0", "'balance':59,'final_balance':0")
    ]));
    assert!(leaves_out_grant(&[sixty, unsettled]) && leaves_out_grant(&[paid, sixty]));
}
