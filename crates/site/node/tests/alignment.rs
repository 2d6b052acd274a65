//! The kernel maps a program's code with huge pages only if the linker has aligned it.
#![cfg(target_os = "linux")]

#[test]
fn the_daemons_code_begins_on_a_huge_page() {
    let program = env!("CARGO_BIN_EXE_keybraidd");
    let headers = std::process::Command::new("readelf").args(["--segments", "--wide", program]).output();
    let headers = String::from_utf8(headers.expect("the linker's package has readelf").stdout).unwrap();
    let code = headers.lines().find(|line| line.contains("LOAD") && line.contains(" R E ")).unwrap();
    let fields = Vec::from_iter(code.split_whitespace());
    let [offset, address, alignment] = [fields[1], fields[2], fields[fields.len() - 1]]
        .map(|number| u64::from_str_radix(&number[2..], 16).unwrap() % (2 << 20));
    assert_eq!((offset, address, alignment), (0, 0, 0), "{code}");
}
