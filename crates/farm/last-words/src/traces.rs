//! The lines of stack traces, and the locations that they name.

/// Packages that raise for their callers' mistakes, as the JVM names them.
const JAVA_LIBRARIES: [&str; 9] =
    ["java.", "javax.", "jdk.", "sun.", "junit.", "org.junit.", "org.opentest4j.", "org.hamcrest.", "org.assertj."];
const GO_LIBRARIES: [&str; 8] =
    ["runtime.", "runtime/", "internal/", "panic(", "testing.", "log.", "sync.", "go.uber.org/zap"];

/// `FILE:LINE`, if the text is a path, a line's number and perhaps more.
pub fn place(text: &str) -> Option<String> {
    let (path, rest) = text.split_once(':')?;
    let file = path.rsplit('/').next().filter(|file| file.contains('.') && !file.contains(' '))?;
    let line = rest.split(|letter: char| !letter.is_ascii_digit()).next().filter(|line| !line.is_empty())?;
    Some(format!("{file}:{line}"))
}

/// As the JVM, .NET and Node.js print them, with the innermost first.
pub fn is_frame(line: &str) -> bool {
    let rest = line.trim_start();
    rest.len() < line.len() && (rest.starts_with("at ") || rest.starts_with("... "))
}

/// That of such a frame, unless it is in a library.
pub fn place_of_frame(line: &str) -> Option<String> {
    let call = line.trim_start().strip_prefix("at ")?;
    let is_own = !JAVA_LIBRARIES.iter().any(|library| call.trim_start_matches("app//").starts_with(library));
    place(call.rsplit('(').next()?).filter(|_| is_own)
}

/// That of a frame of Node.js, which has a line and a column. TAP leaves out its `at`.
pub fn place_of_script_frame(call: &str) -> Option<String> {
    let path = call.trim_end_matches(')').rsplit(['(', ' ']).next()?.trim_start_matches("file://");
    let is_frame = path.rsplit(':').take(2).all(|number| number.parse::<u32>().is_ok());
    place(path).filter(|_| is_frame && !path.contains("node_modules/"))
}

/// Python prints the innermost last, and then the exception.
pub fn place_of_python_frame(line: &str) -> Option<String> {
    let (path, rest) = line.strip_prefix("  File \"")?.split_once("\", line ")?;
    place(&format!("{path}:{rest}"))
}

/// Finds the innermost frame that is the program's own. One that is installed as a package has only frames of packages.
#[derive(Clone, Default)]
pub struct PythonFrames(Option<(u8, String)>);

impl PythonFrames {
    /// Takes in a line that names a frame, and gives the best location so far.
    pub fn add(&mut self, line: &str, place: String) -> String {
        let distance = match () {
            () if line.contains("-packages/") => 1,
            () if line.contains("lib/python")
                || line.contains("lib64/python")
                || place.starts_with("lockstep_guest.py") =>
            {
                2
            }
            () => 0,
        };
        self.0.take_if(|(known, _)| *known >= distance);
        self.0.get_or_insert((distance, place)).1.clone()
    }

    pub fn is_begun(&self) -> bool {
        self.0.is_some()
    }

    pub fn take(&mut self) -> Option<String> {
        self.0.take().map(|(_, place)| place)
    }
}

/// Go prints a call, and its location on the next line.
pub fn place_of_go_frame(call: &str, line: &str) -> Option<String> {
    let is_own = !GO_LIBRARIES.iter().any(|library| call.starts_with(library));
    place(line.strip_prefix('\t')?).filter(|place| is_own && place.contains(".go:"))
}
