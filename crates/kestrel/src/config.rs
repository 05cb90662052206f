//! The configuration file. Each setting is the default of the flag with its name, in every command that has that flag.
//! So the file cannot fall out of step with the flags, and a flag on the command line wins.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, Command, Parser};
use toml::Value;

/// Reads the command line, over the file that `--config` names.
pub fn parse<T: Parser>() -> Result<T> {
    let mut command = T::command();
    let first_look = command.clone().ignore_errors(true).try_get_matches();
    if let Some(path) = first_look.ok().and_then(|found| found.get_one::<PathBuf>("config").cloned()) {
        let file = File::read(&path, &command).with_context(|| path.display().to_string())?;
        command = file.apply(command);
    }
    Ok(T::from_arg_matches(&command.get_matches())?)
}

struct File {
    folder: PathBuf,
    settings: BTreeMap<String, Vec<String>>,
}

impl File {
    fn read(path: &Path, root: &Command) -> Result<Self> {
        let commands = root.get_subcommands().flat_map(|command| command.get_subcommands().chain([command]));
        let flags: Vec<&str> = commands.flat_map(Command::get_arguments).filter_map(Arg::get_long).collect();
        let mut settings = BTreeMap::new();
        for (name, value) in std::fs::read_to_string(path)?.parse::<toml::Table>()? {
            ensure!(flags.contains(&name.as_str()), "`{name}` is not a setting: each is a flag without its dashes");
            let values = if let Value::Array(values) = value { values } else { vec![value] };
            let text = |value| match value {
                Value::String(text) => Ok(text),
                Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Ok(value.to_string()),
                _ => bail!("`{name}` must be a string, a number, or a list of them"),
            };
            let values = values.into_iter().map(text).collect::<Result<_>>()?;
            settings.insert(name, values);
        }
        Ok(Self { folder: path.parent().unwrap_or(path).into(), settings })
    }

    /// Commands nest two deep at most.
    fn apply(&self, root: Command) -> Command {
        let fill = |command: Command| command.mut_args(|flag| self.fill(flag));
        root.mut_subcommands(|command| fill(command).mut_subcommands(fill))
    }

    fn fill(&self, flag: Arg) -> Arg {
        let values = flag.get_long().and_then(|name| self.settings.get(name));
        let Some(values) = values.filter(|values| !values.is_empty()) else { return flag };
        // A path means the same wherever the command is run from.
        let is_path = flag.get_value_names().is_some_and(|names| names[0] == "FILE" || names[0] == "DIR");
        let value = |text: &String| if is_path { self.folder.join(text).into() } else { OsString::from(text) };
        flag.default_values(values.iter().map(value)).required(false)
    }
}
