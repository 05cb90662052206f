//! `seeds FOLDER` writes each fuzz target's seeds into a folder of its name there.

fn main() -> std::io::Result<()> {
    let root = std::path::PathBuf::from(std::env::args_os().nth(1).expect("seeds FOLDER"));
    for target in kestrel_adversary::fuzz_targets::TARGETS {
        std::fs::create_dir_all(root.join(target.name))?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            std::fs::write(root.join(target.name).join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
