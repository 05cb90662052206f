//! A small sound record, and one doctored copy of it for each way in which the check can fail.

use super::record::Record;
use super::{Findings, Promise, check};

const HEAD: &str = "id,account,seq,prev,kind,to,amount,source,anchored,verdict,final\n";

/// The agency G grants 100 to each of A and C.
const BEFORE: &str = "\
G.0.a,G,0,,open,,,,1,applied,1
G.1.a,G,1,G.0.a,mint,,200,,1,applied,1
G.2.a,G,2,G.1.a,send,A,100,,1,applied,1
G.3.a,G,3,G.2.a,send,C,100,,1,applied,1
A.0.a,A,0,,open,,,,1,applied,1
A.1.a,A,1,A.0.a,receive,,,G.2.a,1,applied,1
B.0.a,B,0,,open,,,,1,applied,1
C.0.a,C,0,,open,,,,1,applied,1
C.1.a,C,1,C.0.a,receive,,,G.3.a,1,applied,1
";

/// A pays B. C pays both A and B with the same money, and the higher hash is anchored. B spends the loser onward.
const AFTER: &str = "\
A.2.a,A,2,A.1.a,send,B,10,,2,applied,1
B.1.a,B,1,B.0.a,receive,,,A.2.a,2,applied,1
C.2.f,C,2,C.1.a,send,A,100,,3,applied,1
C.2.a,C,2,C.1.a,send,B,100,,,lost,1
A.3.a,A,3,A.2.a,receive,,,C.2.f,3,applied,1
B.2.a,B,2,B.1.a,receive,,,C.2.a,4,bad-source,1
B.3.a,B,3,B.2.a,send,A,50,,4,unfunded,1
";

const POSTINGS: &str = "\
checkpoint,account,seq,id,change
1,G,0,G.0.a,0
1,G,1,G.1.a,200
1,G,2,G.2.a,-100
1,G,3,G.3.a,-100
1,A,0,A.0.a,0
1,A,1,A.1.a,100
1,B,0,B.0.a,0
1,C,0,C.0.a,0
1,C,1,C.1.a,100
2,A,2,A.2.a,-10
2,B,1,B.1.a,10
3,C,2,C.2.f,-100
3,A,3,A.3.a,100
4,B,2,B.2.a,0
4,B,3,B.3.a,0
";

/// Written with single quotes, to be easy on the eye.
const HISTORY: &str = "\
{'t':0,'node':'l','event':'node','role':'ledger'}
{'t':0,'node':'a','event':'node','role':'phone','address':'A'}
{'t':0,'node':'b','event':'node','role':'phone','address':'B'}
{'t':0,'node':'c1','event':'node','role':'cheat','address':'C'}
{'t':0,'node':'c2','event':'node','role':'cheat','address':'C'}
{'t':2,'node':'a','event':'pay','key':'k1','to':'B','amount':10,'sent':1,'status':201,'told':{'id':'A.2.a','saved':true,'verdict':'applied','final':false}}
{'t':4,'node':'a','event':'payment','id':'A.2.a','sent':3,'status':200,'told':{'verdict':'applied','final':true}}
{'t':5,'node':'a','event':'pay','key':'k2','to':'B','amount':0,'sent':4,'status':422}
{'t':6,'node':'c1','event':'pay','key':'k3','to':'A','amount':100,'sent':5,'status':0}
{'t':6,'node':'c2','event':'pay','key':'k4','to':'B','amount':100,'sent':5,'status':201,'told':{'id':'C.2.a','saved':true,'verdict':'applied','final':false}}
{'t':8,'node':'b','event':'pay','key':'k5','to':'A','amount':50,'sent':7,'status':202,'told':{'id':'B.3.a','saved':false,'verdict':'applied','final':false}}
{'t':9,'node':'b','event':'account','address':'B','sent':8,'status':200,'told':{'balance':60,'final_balance':10,'forked':false}}
{'t':20,'event':'settled'}
{'t':22,'node':'a','event':'account','address':'A','sent':21,'status':200,'told':{'balance':190,'final_balance':190,'forked':false}}
{'t':22,'node':'a','event':'status','sent':21,'status':200,'told':{'blocks':16,'provisional':0,'digest':'d'}}
{'t':22,'node':'b','event':'status','sent':21,'status':200,'told':{'digest':'d','blocks':16,'provisional':0}}
{'t':30,'node':'l','event':'dump','file':'dump.csv','last':true}
{'t':30,'node':'a','event':'dump','file':'a.csv','last':true}
{'t':30,'node':'b','event':'dump','file':'dump.csv','last':true}
{'t':30,'node':'c1','event':'dump','file':'dump.csv','last':true}
{'t':30,'node':'c2','event':'dump','file':'dump.csv','last':true}
";

/// In the file whose name starts so, replace this by that. An empty `this` appends a line.
type Edit = (&'static str, &'static str, &'static str);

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
    assert_eq!(judge(&[("history", "", forgot), wiped]).breaches, []);
}

#[test]
fn a_power_cut_must_leave_what_was_confirmed() {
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
}

#[test]
fn nodes_must_agree_with_the_rule_and_each_other() {
    let unanchored = ("a.csv", "send,A,100,,3,applied,1", "send,A,100,,,applied,0");
    breaks(
        Promise::Agreement,
        &[
            ("B.3.a is Standing { verdict: Applied", &[("dump", "unfunded", "applied")]),
            ("B.2.a is Standing { verdict: Applied", &[("dump", "bad-source", "applied")]),
            (
                "C.2.f is Standing { verdict: Applied, is_final: false }, and the rule says Standing { verdict: Lost",
                &[unanchored],
            ),
            ("says Standing { verdict: BadSource", &[("dump", "", "A.4.a,A,4,A.3.a,receive,,,C.2.f,,applied,0")]),
            ("says Standing { verdict: Waiting", &[("dump", "", "A.5.a,A,5,A.4.a,send,B,1,,,applied,0")]),
            ("says Standing { verdict: Lost, is_final: true", &[("dump", "", "C.3.a,C,3,C.2.a,send,B,1,,,lost,0")]),
            ("does not fit its chain", &[("dump", "B.3.a,B,3,B.2.a", "B.3.a,B,3,B.1.a")]),
            ("a has None", &[("a.csv", "C.2.a,C,2,C.1.a,send,B,100,,,lost,1\n", "")]),
            ("left no last dump", &[("history", "'a.csv','last':true", "'a.csv','last':false")]),
            ("b ended with", &[("history", "{'digest':'d'", "{'digest':'e'")]),
            ("ended with 190", &[("history", "'balance':190", "'balance':191")]),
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
            ("overdraws", &[("postings", "B.3.a,0", "B.3.a,-50")]),
            ("kept its disk", &[("dump", "B.3.a,B,3,B.2.a,send,A,50,,4,unfunded,1\n", "")]),
            ("is gone", &[("before", "", "D.0.a,D,0,,open,,,,,applied,0")]),
            ("all mint", &[("dump", "", "A.4.a,A,4,A.3.a,mint,,5,,,applied,0")]),
            ("nobody forked", &[("dump", "C.2.a,C,2,C.1.a,send,B,100,,,lost,1\n", "")]),
        ],
    );
}

#[test]
fn the_ledger_must_post_each_winner_once_and_in_order() {
    breaks(
        Promise::Settlement,
        &[
            ("a repeat", &[("postings", "", "4,B,3,B.3.a,0")]),
            ("out of order", &[("postings", "4,B,2,B.2.a,0\n4,B,3,B.3.a,0", "4,B,3,B.3.a,0\n4,B,2,B.2.a,0")]),
            ("before its send", &[("postings", "2,A,2,A.2.a,-10\n2,B,1,B.1.a,10", "2,B,1,B.1.a,10\n2,A,2,A.2.a,-10")]),
            (
                "a later checkpoint",
                &[("postings", "2,B,1,B.1.a,10\n3,C,2,C.2.f,-100", "3,C,2,C.2.f,-100\n2,B,1,B.1.a,10")],
            ),
            ("not the change", &[("postings", "B.1.a,10", "B.1.a,11")]),
            ("not anchored there", &[("postings", "C.2.f", "C.2.a")]),
            ("never posted", &[("postings", "4,B,3,B.3.a,0\n", "")]),
            ("could still fall", &[("dump", "A.2.a,2,applied", "A.2.a,1,applied")]),
            ("a.csv has", &[("a.csv", ",4,unfunded", ",5,unfunded")]),
            ("never turned final", &[("dump", ",4,unfunded,1", ",,unfunded,0")]),
        ],
    );
}

#[test]
fn final_must_never_change() {
    let again = "{'t':9,'node':'a','event':'payment','id':'A.2.a','sent':8,'status':200,'told':{'verdict':'applied','final':false}}";
    let flipped = "'id':'C.2.a','saved':true,'verdict':'applied','final':true";
    breaks(
        Promise::Finality,
        &[
            ("and it ended as", &[("history", "'id':'C.2.a','saved':true,'verdict':'applied','final':false", flipped)]),
            ("and as provisional", &[("history", "", again)]),
            ("before a ledger could", &[("history", "", "{'t':0.5,'node':'l','event':'reach','reach':'down'}")]),
            ("no checkpoint left", &[("history", "'final_balance':10,", "'final_balance':110,")]),
        ],
    );
}

#[test]
fn a_key_must_sign_one_block_and_a_refusal_none() {
    let second = "{'t':9,'node':'a','event':'pay','key':'k1','to':'B','amount':10,'sent':8,'status':201,'told':{'id':'A.4.a','saved':true,'verdict':'applied','final':false}}";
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
            ("no request accounts", &[("dump", "", "C.3.a,C,3,C.2.f,send,A,100,,,unfunded,0")]),
            ("was answered with", &[("history", "'amount':50", "'amount':51")]),
            ("cannot be paid", &[("history", "'amount':50", "'amount':0")]),
            ("cannot be paid", &[("history", "'to':'A','amount':50", "'to':'Z','amount':50")]),
            ("a good payment", &[("history", "'amount':0", "'amount':3")]),
            ("no answer of the contract", &[("history", "'status':422", "'status':500")]),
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
    let findings = judge(&[honest, wiped, missing]);
    assert_eq!((findings.breaches, findings.excused_forks), (vec![], 1));
}

#[test]
fn an_empty_node_must_not_answer_before_it_has_met_a_peer() {
    let wiped = ("history", "", "{'t':7.5,'node':'b','event':'disk-lost','empty':true}");
    let alone = ("history", "", "{'t':7.4,'node':'b','event':'reach','reach':'alone'}");
    let denied = ("history", "", "{'t':9,'node':'b','event':'account','address':'A','sent':8,'status':404}");
    breaks(Promise::Contract, &[("had met nobody", &[wiped, alone]), ("denied", &[denied])]);
    assert_eq!(judge(&[wiped]).breaches, []);
}

#[test]
fn the_run_must_end_well() {
    breaks(
        Promise::Running,
        &[
            ("it died", &[("history", "", "{'t':9,'node':'a','event':'trouble','what':'it died'}")]),
            ("never says", &[("history", "{'t':20,'event':'settled'}\n", "")]),
            ("unclaimed", &[("dump", "A.3.a,A,3,A.2.a,receive,,,C.2.f,3,applied,1\n", "")]),
        ],
    );
}
