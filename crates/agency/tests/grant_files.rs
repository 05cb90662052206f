//! Files of grants as offices save them. `{A}`, `{B}` and `{C}` stand for addresses.

use std::sync::LazyLock;

use kestrel_agency::grants::{BadFile, Fault, GrantFile};
use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Address, Network};

static NETWORK: LazyLock<Network> = LazyLock::new(|| Fixture::new(1).network);
const PLAIN: &str = "name,address,cents\nH1,{A},5000\nH2,{B},125000\nH3,{C},7550\n";

fn fill(text: &str) -> String {
    let [a, b, c] = [1, 2, 3].map(|n| Address([n; 32]).to_string());
    let text = text.replace("{AGENCY}", &NETWORK.agency().address().to_string());
    text.replace("{A}", &a).replace("{B}", &b).replace("{C}", &c)
}

fn read(text: &str) -> Result<GrantFile, BadFile> {
    GrantFile::read(&NETWORK, "May", "", fill(text).as_bytes())
}

fn faults(text: &str) -> Vec<(u64, Fault)> {
    read(text).unwrap().faults
}

fn warnings(text: &str) -> Vec<(&'static str, Vec<u64>)> {
    read(text).unwrap().warnings.iter().map(|warning| (warning.concern.code(), warning.lines.clone())).collect()
}

/// What the first of these cells pays, in a file with semicolons.
fn amount(title: &str, cells: &[&str]) -> Result<u64, Fault> {
    let rows = cells.iter().enumerate().map(|(reference, cell)| format!("{{A}};{cell};{reference}\n"));
    let file = read(&format!("address;{title};reference\n{}", Vec::from_iter(rows).concat())).unwrap();
    match file.faults.first() {
        Some((2, fault)) => Err(*fault),
        _ => Ok(file.grants[0].amount.cents()),
    }
}

fn assert_three_grants(bytes: &[u8]) {
    let file =
        GrantFile::read(&NETWORK, "May", "", bytes).unwrap_or_else(|why| panic!("{why}: {}", bytes.escape_ascii()));
    let grants = Vec::from_iter(file.grants.iter().map(|grant| (grant.to.0[0], grant.amount.cents())));
    assert_eq!((grants, file.faults), (vec![(1, 5000), (2, 125_000), (3, 7550)], vec![]), "{}", bytes.escape_ascii());
}

#[test]
fn separators_line_ends_and_encodings_do_not_matter() {
    for separator in [",", ";", "\t", "|", ", "] {
        for line_end in ["\n", "\r\n", "\r", "\r\r\n"] {
            let text = fill(PLAIN).replace(',', separator).replace('\n', line_end);
            let marked = format!("\u{feff}{text}");
            assert_three_grants(text.as_bytes());
            assert_three_grants(marked.as_bytes());
            assert_three_grants(&Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes)));
            assert_three_grants(&Vec::from_iter(marked.encode_utf16().flat_map(u16::to_be_bytes)));
            assert_three_grants(&Vec::from_iter(text.bytes().map(|byte| if byte == b'H' { 0xe9 } else { byte })));
        }
    }
}

#[test]
fn titles_totals_and_other_platforms_columns_are_read() {
    for text in [
        &format!("sep=,\nMay \"food round,,\n,,\n{PLAIN}"),
        &format!("{PLAIN}Total,,137550\n\nPrepared by the field office,,\n"),
        &format!("{PLAIN},,137550"),
        "name,address,cents\nH1,{A},5000\nH2,{B},125000\nSubtotal,,130000\nname,address,cents\nH3,{C},7550\n\
         Subtotal,,7550\n,Grand Total,137550",
        "address,cents\n#beneficiary+account,#value\n{A},5000\n{B},125000\n{C},7550",
        "referenceId,amount,address\nH1,50,{A}\nH2,1250,{B}\nH3,75.5,{C}",
        "phone,walletAddress,walletAddressMemo,id,amount,paymentID\n1,{A},,1,50,P1\n2,{B},,2,1250.0000000,P2\n3,{C},,3,75.5,",
        "Address,Wallet address,\"Amount\n(KES)\"\n1 River Road,{A},50\nHill,{B},\"1,250\"\nFord,{C},75.50",
        "Adresse;Montant\n{A};50,00 €\n{B};1\u{202f}250,00 €\n{C};75,50 €",
        "العنوان,المبلغ\n\u{200f}{A},٥٠\n{B}\u{a0},١٬٢٥٠\nkestrel:{C},٧٥٫٥",
        "address,cents,,\n{A},5000.0\n{B},\"125,000\",,,\n'{C},=\"7550\",,",
    ] {
        assert_three_grants(fill(text).as_bytes());
    }
}

#[test]
fn a_number_with_one_meaning_is_read() {
    for (cell, cents) in [
        ("1,250.00", 125_000),
        ("1.250,00", 125_000),
        ("1'250.00", 125_000),
        ("1 250", 125_000),
        ("1,25,000", 12_500_000),
        ("1.250.000", 125_000_000),
        ("KES 75", 7500),
        ("KSh 12.50", 1250),
        ("US$75.5", 7550),
        ("+.5", 50),
        ("0.500", 50),
        ("5.000E+01", 5000),
        ("５０．００", 5000),
        ("1e+05", 10_000_000),
        ("75.49999999999999", 7550),
    ] {
        assert_eq!(amount("amount", &[cell]), Ok(cents), "{cell}");
    }
    assert_eq!(amount("amount", &["1,250", "75.50"]), Ok(125_000));
    assert_eq!(amount("amount", &["1.250", "75,50"]), Ok(125_000));
}

#[test]
fn a_number_with_two_meanings_pays_nothing() {
    for cells in [&["1,250"][..], &["1.250", "50"], &["1.234"], &["1.250", "75.50"], &["1,250", "75.50", "75,50"]] {
        assert_eq!(amount("amount", cells), Err(Fault::AmbiguousAmount), "{cells:?}");
    }
    for cell in ["5.000", "5,000", "50.00", "$50"] {
        assert_eq!(amount("cents", &[cell]), Err(Fault::AmbiguousAmount), "{cell}");
    }
}

#[test]
fn what_is_no_amount_pays_nothing() {
    let huge = "9".repeat(50);
    for cell in
        ["", "0", "-5", "(5)", "5-", "5k", "5 mil", "5%", "1,2,3", "12.3456", "0.001", "1e99", "1e-99", "#REF!", &huge]
    {
        assert_eq!(amount("amount", &[cell]), Err(Fault::Amount), "{cell}");
    }
    assert_eq!(amount("cents", &["12.50"]), Err(Fault::Amount));
}

#[test]
fn each_fault_has_the_line_that_an_editor_shows() {
    let text = "\u{feff}Cents,name,Address\r\n100,\"Amal,\r\nof Dar\", {A}\r\n\r\n12.50,,{B}\r\n12,50,,{B}\r\n0,,{B}\r\n\
                ,,\r\n7,,{B}x\r\n200,,{A}\r\n300,,{B}\r\n5,,{AGENCY}\r\n,Dana,";
    let file = read(text).unwrap();
    assert_eq!(
        Vec::from_iter(file.grants.iter().map(|grant| (grant.line, grant.amount.cents()))),
        [(2, 100), (11, 300)]
    );
    let expected = [
        (5, Fault::Amount),
        (6, Fault::Columns),
        (7, Fault::Amount),
        (9, Fault::Address),
        (10, Fault::Duplicate(2)),
        (12, Fault::OwnAddress),
        (13, Fault::Address),
    ];
    assert_eq!(file.faults, expected);
}

#[test]
fn a_decimal_comma_that_splits_a_cell_is_a_fault() {
    for text in ["address,amount\n{A},12,50", "address,amount,note\n{A},12,50,", "address,amount,\n{A},12,50"] {
        assert_eq!(faults(text), [(2, Fault::Columns)], "{text}");
    }
}

#[test]
fn a_row_is_never_taken_for_a_title_or_a_total() {
    assert_eq!(faults(&format!("{PLAIN}Total,,142550")), [(5, Fault::Total)]);
    assert_eq!(faults("address,cents\n{A},5000\n,5000"), [(3, Fault::Address)]);
    assert_eq!(faults(&format!("{PLAIN}H4,,137550")), [(5, Fault::Address)]);
    assert_eq!(faults("{A},5000\naddress,cents\n{B},5000"), [(1, Fault::AboveHeader)]);
}

#[test]
fn a_household_with_no_address_is_a_fault_whichever_of_its_cells_says_total() {
    let layouts = [
        ("household,damage,address,cents", "H1,partial,{A},5000", "H2,WORD,,CENTS"),
        ("damage,household,address,cents", "partial,H1,{A},5000", "WORD,H2,,CENTS"),
        ("no,address,cents,damage", "7,{A},5000,partial", "8,,CENTS,WORD"),
        ("damage,no,address,cents", "partial,70,{A},5000", "WORD,72,,CENTS"),
        ("name,address,cents,remark", "Ann,{A},5000,", "Bea,,CENTS,WORD loss of house"),
        ("name,address,cents", "Ann,{A},5000", "Suma Begum,,CENTS"),
    ];
    for (header, sound, unaddressed) in layouts {
        for word in ["total", "TOTAL", "Totale", "Suma", "إجمالي"] {
            for (rows, cents) in [(1, 5000), (2, 10_000), (2, 5000)] {
                let above = [sound.into(), sound.replace("{A}", "{B}")][..rows].join("\n");
                let row = unaddressed.replace("WORD", word).replace("CENTS", &cents.to_string());
                let text = format!("{header}\n{above}\n{row}\n{}", sound.replace("{A}", "{C}"));
                assert_eq!(faults(&text), [(rows as u64 + 2, Fault::Address)], "{text}");
            }
        }
    }
    assert_eq!(faults("village,damage,address,cents\nN,partial,{A},5\nN,total,,5"), [(3, Fault::Address)]);
    assert_eq!(faults("name,address,cents\nAnn,{A},5\nSuma,,5"), [(3, Fault::Address)]);
}

#[test]
fn totals_with_a_group_a_count_or_other_sums_are_skipped() {
    let rows =
        "village,name,address,cents,members,fee,currency\nN,H1,{A},5000,4,0.50,KES\nN,H2,{B},125000,3,0.50,KES\n";
    for subtotal in [
        "N Total,,,130000,,,",
        "N,Sous-total,,130000,7,1.00,KES",
        "Total for May,2 households,,130000,,,",
        "Jumla,,,130000,,,",
        "Anything,else,المجموع,130000,,,",
    ] {
        assert_three_grants(
            fill(&format!("{rows}{subtotal}\nS,H3,{{C}},7550,1,0.50,KES\nS Total,,,7550,,,")).as_bytes(),
        );
    }
}

type Warning = (&'static str, Vec<u64>);

fn read_in_shillings(bytes: &[u8]) -> (Vec<(u64, Fault)>, Vec<Warning>) {
    let file = GrantFile::read(&NETWORK, "May", "KES", bytes).unwrap();
    (file.faults, file.warnings.iter().map(|warning| (warning.concern.code(), warning.lines.clone())).collect())
}

#[test]
fn another_currency_is_a_fault_under_any_title() {
    for title in ["Payment currency", "CCY", "Devise du paiement", "Sarafu", "عملة الدفع", "Paid in", "Unit", ""]
    {
        for other in ["USD", "usd", "$", "US$", "€", "Euros", "US dollar", "dollars US", "francs CFA", "دولار", "ＵＳＤ"]
        {
            for own in ["KES", "KSh", "Kenyan shillings", ""] {
                let text = format!("address,amount,{title},note\n{{A}},65.00,{own},x\n{{B}},70.00,{other},x\n");
                let (faults, _) = read_in_shillings(fill(&text).as_bytes());
                assert!(matches!(faults[..], [(3, Fault::Currency(2) | Fault::ForeignCurrency)]), "{text}: {faults:?}");
            }
        }
    }
    let faults = |text: &str| read_in_shillings(fill(text).as_bytes()).0;
    assert_eq!(faults("address,amount,Currency,Donor currency\n{A},5,KES,USD"), [(2, Fault::Currency(2))]);
    assert_eq!(faults("address,amount,Payment currency\n{A},5,ALL"), [(2, Fault::ForeignCurrency)]);
    assert_eq!(faults("address,amount,unit\n{A},500,cents"), [(2, Fault::AmbiguousAmount)]);
    assert_eq!(faults("All amounts in USD\naddress,amount\n{A},5"), [(3, Fault::ForeignCurrency)]);
}

#[test]
fn a_remark_or_a_title_that_could_change_a_sum_is_named_and_others_are_not() {
    let told = |text: &str| read_in_shillings(fill(text).as_bytes());
    let warned = |line| (vec![], vec![("other-unit", vec![line])]);
    assert_eq!(told("address,amount,remark\n{A},5,widow\n{B},5,pay in USD please\n{C},5,tent"), warned(3));
    assert_eq!(told("Rate: 1 USD = 130 KES\naddress,amount\n{A},5"), warned(1));
    assert_eq!(told("Figures in thousands\naddress,amount\n{A},5"), warned(1));
    for title in ["All figures in usd", "Amounts in hundreds"] {
        assert_eq!(told(&format!("{title}\naddress,amount\n{{A}},5")), warned(1), "{title}");
    }
    assert_eq!(told("Amounts in Pound Sterling\naddress,amount\n{A},5").0, [(3, Fault::ForeignCurrency)]);
    for harmless in [
        "May round (KES)\naddress,amount,name,eligible\n{A},5,Bob,ALL",
        "address,amount,currency rate,remark\n{A},5,130.5,had 5 KES before",
        "address,cents,unit\n{A},500,cents",
    ] {
        assert_eq!(told(harmless), (vec![], vec![]), "{harmless}");
    }
}

#[test]
fn an_amount_or_currency_in_an_older_encoding_names_that() {
    for (row, byte) in [("1?250,00;", 0xa0), ("1250,00;?", 0x80)] {
        let text = fill(&format!("address;amount;paid in\n{{A}};{row}"));
        let bytes = Vec::from_iter(text.bytes().map(|it| if it == b'?' { byte } else { it }));
        assert_eq!(read_in_shillings(&bytes).0, [(2, Fault::Encoding)]);
    }
}

#[test]
fn a_second_currency_is_a_fault() {
    assert_eq!(faults("address,amount\n{A},$50\n{B},50\n{C},KES 50"), [(4, Fault::Currency(2))]);
    assert_eq!(faults("address,amount,currency\n{A},50,USD\n{B},50,KES"), [(3, Fault::Currency(2))]);
}

#[test]
fn a_quote_that_swallows_rows_is_a_fault() {
    for rest in ["{B},5,Dana\n{C},5,Farid", "{B},5,Dana\"\n", "mistyped,5,Dana\n", "mistyped,5,Dana\"\n"] {
        let file = read(&format!("address,cents,name\n{{A}},5,\"Abu Sami\n{rest}")).unwrap();
        assert_eq!((file.grants.len(), file.faults), (0, vec![(2, Fault::Quote)]), "{rest}");
    }
    assert_eq!(faults("name,address,cents\n\"A,mistyped,5\nB\",{B},5\n"), [(2, Fault::Quote)]);
}

#[test]
fn a_file_whose_columns_are_unclear_is_refused() {
    for text in [
        "",
        "{A},100",
        "address,cents,\"name\n{A},5,Amal\n",
        "address,amount in thousands\n{A},5",
        "address,amount paid\n{A},5",
    ] {
        assert_eq!(read(text).err(), Some(BadFile::NoHeader), "{text}");
    }
    for text in [
        "address,cents,Cents\n{A},5,6",
        "address,amount USD,amount KES\n{A},5,6",
        "old wallet,new wallet,cents\n{A},{B},5",
    ] {
        assert!(matches!(read(text), Err(BadFile::AmbiguousColumns(..))), "{text}");
    }
}

#[test]
fn what_looks_like_a_mistake_gets_a_warning() {
    assert_eq!(warnings("address,cents\n{A},5000\n{B},7500\n{C},2500"), []);
    assert_eq!(warnings("address,cents\n"), [("no-rows", vec![])]);
    assert_eq!(warnings("address,cents\n{A},5000\n{B},5000\n{C},50"), [("small", vec![4])]);
    assert_eq!(warnings("address,cents\n{A},5000\n{B},50000\n{C},5000"), [("large", vec![3])]);
    assert_eq!(warnings("address,cents,reference\n{A},5,1\n{B},5,2\n{A},5,3"), [("shared-account", vec![2, 4])]);
    assert_eq!(warnings("address,cents\n{A},1.25E+05"), [("exponent", vec![2])]);
    assert_eq!(warnings("address,amount,paymentAmountMultiplier\n{A},5,2"), [("ignored-column", vec![])]);
    assert_eq!(warnings("address,cents\n{A},5\n\nChecked on Monday,"), [("note", vec![4])]);
}

#[test]
fn a_grants_key_depends_on_programme_payee_and_reference_alone() {
    let key = |programme, text| {
        GrantFile::read(&NETWORK, programme, "", fill(text).as_bytes()).unwrap().grants[0].keys.current
    };
    let may = key("May rice", "address,cents\n{A},5");
    assert_eq!(may, key(" may  Rice", "amount;address;reference\n\n9;{A}; "));
    assert_ne!(may, key("June rice", "address,cents\n{A},5"));
    assert_ne!(may, key("May rice", "address,cents,reference\n{A},5,second"));
}

#[test]
fn no_list_of_an_export_is_read_as_grants() {
    for header in [
        "address,cents,double_spender,cap,lost",
        "address,cents,double_spender,by,reason,time,signature",
        "send,payee,forfeited,bearer,lost",
        &kestrel_agency::losses_csv(&[]),
        &kestrel_agency::forfeits_csv(&[]),
    ] {
        assert_eq!(GrantFile::read(&NETWORK, "losses", "", header.as_bytes()).err(), Some(BadFile::Losses), "{header}");
    }
}

#[test]
fn a_file_with_two_different_headers_is_refused() {
    for header in ["address,cents", "cents,address", ",cents", "address,amount KES", "address,amount in thousands"] {
        for (gap, line) in [("", 3), ("\n", 4), (",\n", 4), ("Total,5\n", 4)] {
            let text = format!("address,amount\n{{A}},5\n{gap}{header}\n{{B}},500");
            assert_eq!(read(&text).err(), Some(BadFile::DifferentHeader(line)), "{text}");
        }
    }
    assert_three_grants(fill("address,amount\n{A},50\n\naddress,amount\n{B},1250\n{C},75.50").as_bytes());
}

#[test]
fn no_word_or_sign_of_a_title_is_dropped_unread() {
    for title in ["Montant (cts)", "MONTANT CTS", "Amount (¢)", "amount_usd_cents", "Monto en céntimos"] {
        assert_eq!(amount(title, &["5000"]), Ok(5000), "{title}");
    }
    for title in ["Amount (KES)", "amount_usd", "USD amount", "Montant (€)", "Amount (US$)", "Amount (KSh)", "Amount*"]
    {
        assert_eq!(amount(title, &["50"]), Ok(5000), "{title}");
    }
    for title in ["Amount (fee)", "amount_old", "Monto en mil", "AMOUNT TAX", "Amount (all)", "Amount %", "المبلغ ٪"]
    {
        assert_eq!(read(&format!("address;{title}\n{{A}};5")).err(), Some(BadFile::NoHeader), "{title}");
    }
    for cell in ["5000 CTS", "5 MIL"] {
        assert_eq!(amount("amount", &[cell]), Err(Fault::AmbiguousAmount), "{cell}");
    }
    assert_eq!(faults("address,amount,currency\n{A},5000,US cents"), [(2, Fault::AmbiguousAmount)]);
}

#[test]
fn the_books_the_title_and_each_row_must_name_one_currency() {
    assert_eq!(faults("May\naddress,Amount (KES)\n{A},20 USD\n{B},50\n{C},KSH 5"), [(3, Fault::Currency(2))]);
    assert_eq!(faults("address,Amount (USD)\n{A},$20\n{B},US$5\n{C},5 €"), [(4, Fault::Currency(1))]);
    assert_eq!(faults("address,Amount (€),currency\n{A},20,EUR\n{B},5,USD"), [(3, Fault::Currency(1))]);
    assert_eq!(faults("address,amount,currency\n{A},20 USD,KES"), [(2, Fault::Currency(2))]);
    let in_books = |own, text| GrantFile::read(&NETWORK, "May", own, fill(text).as_bytes()).unwrap().faults;
    assert_eq!(in_books("KES", "address,Amount (USD)\n{A},20"), [(2, Fault::ForeignCurrency)]);
    assert_eq!(in_books("KVT", "address,Amount (KVT)\n{A},20 KVT"), []);
    assert_eq!(faults("address,Amount ($),currency\n{A},50,USD\n{B},9500,LRD"), [(3, Fault::Currency(2))]);
    for (label, own, other) in [
        ("Kshs.", "KES", "USD"),
        ("ＫＥＳ", "KES", "USD"),
        ("Kenyan shillings", "KES", "UGX"),
        ("US Dollars", "USD", "LRD"),
        ("Sudanese pounds", "SDG", "SSP"),
        ("Sudanese", "SDG", "SSP"),
        ("South Sudanese Pound", "SSP", "SDG"),
        ("pounds", "SSP", "USD"),
        ("CFA francs", "XAF", "CDF"),
        ("CFA francs", "XOF", "GNF"),
    ] {
        let file = fill(&format!("address,amount,currency\n{{A}},20,{label}"));
        let in_books = |own| GrantFile::read(&NETWORK, "May", own, file.as_bytes()).unwrap().faults;
        assert_eq!([in_books(own), in_books(other)], [vec![], vec![(2, Fault::ForeignCurrency)]], "{label}");
    }
}

#[test]
fn a_reference_that_a_spreadsheet_keeps_as_text_is_the_same_reference() {
    let keys = |reference| read(&format!("address,cents,ref\n{{A}},5,{reference}")).unwrap().grants.remove(0).keys;
    assert_eq!(keys("'00101").current, keys("00101").current);
    assert_ne!(keys("101").current, keys("00101").current);
}

#[test]
fn titles_are_read_though_their_accents_are_separate_characters() {
    let layout = read("adresse,ce\u{301}ntimos,re\u{301}fe\u{301}rence\n{A},5,7").unwrap().layout.unwrap();
    assert!(layout.is_in_cents && layout.reference.is_some());
}
