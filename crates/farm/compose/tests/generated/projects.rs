//! Draws projects with overrides, `extends`, `include` and variables.

use rand::{prelude::*, rngs::StdRng};
use std::{fs, path::Path};

/// Each key, and ways to write it. `#` stands for a digit that is drawn each time.
const KEYS: &[(&str, &[&str])] = &[
    ("image", &["app:v#", "'app:${TAG:-none}'", "'${COMPOSE_PROJECT_NAME}/a#'"]),
    ("command", &["[run, '#', $V#]", "null", "[]", "[\n      'a',\n\t'b'\n    ]", "\"\n      a --b\n    \""]),
    ("entrypoint", &["[init, '#']", "['']", "''", "null"]),
    ("environment", &["[V#, E#=$V#]", "[V#=a=b]", "{V#: , E#: 1.#0, F#: '${V#-x}'}", "[]", "{E#: 0#, V#: true}"]),
    ("env_file", &["a.env", "[a.env, b.env]", "[b.env, a.env]", "[{path: b.env}, {path: none.env, required: false}]"]),
    ("user", &["'#'", "'1#:2#'"]),
    ("group_add", &["['#']", "[staff, '#']"]),
    ("working_dir", &["/w#"]),
    ("hostname", &["h#"]),
    ("restart", &["always", "'no'", "on-failure:#"]),
    ("read_only", &["true", "false"]),
    ("mem_limit", &["#00m", "#g"]),
    (
        "volumes",
        &["['./d#:/m#:ro']", "['./d#:/m#/']", "[/m#]", "['data:/m#:nocopy']", "['data:/m#:ro,rw']", TMPFS, SUBPATH],
    ),
    ("tmpfs", &["/t#:size=#m", "['/t#:size=#m,exec', '/u#:mode=70#']"]),
    ("secrets", &["[s#]", "[{source: s#, target: /run/secrets/s#}]", "[{source: s#, target: key}]"]),
    ("configs", &["[c#]", "[{source: c#, target: /c#}]"]),
    ("extra_hosts", &["['h#:10.0.0.#']", "['h#=::#', 'g#=10.0.0.#']", "{h#: 10.0.0.#}", "{h#: [10.0.1.#, 10.0.2.#]}"]),
    ("dns_search", &["d#.example", "[d#.example, e#.example]"]),
    ("dns_opt", &["['ndots:#']"]),
    ("sysctls", &["[net.a#=#]", "{net.a#: #}"]),
    ("ulimits", &["{nofile: #}", "{nofile: {soft: #, hard: 1#}}", "{nproc: #}"]),
    ("healthcheck", &["{test: [CMD, t#]}", "{test: t#, retries: #}", "{interval: #s}", "{disable: true}"]),
    (
        "depends_on",
        &["[d#]", "{d#: {condition: service_healthy}}", "{d#: {condition: service_healthy, required: false}}"],
    ),
    ("links", &["[d#]"]),
    ("networks", &["[n#]", "{n#: {aliases: [alias#]}}", "{n#: , default: }"]),
    ("post_start", &["[{command: hook#}]", "[{command: [hook, '#'], user: '#'}]"]),
    ("cap_drop", &["[CHOWN]", "[KILL, NET_RAW]"]),
    ("labels", &["[com.antithesis.exclude_from_faults=kill]", "{com.antithesis.exclude_from_faults: stop}", "[l#=x]"]),
];
/// Where `extends` has a part in setting an item to A, to B and to A again, Compose 5.5 drops the last as a repetition, and
/// we let it win. So only one service of a file has each of these, and in an override that one extends none.
const ONCE_A_FILE: [&str; 7] = ["environment", "labels", "sysctls", "volumes", "tmpfs", "secrets", "configs"];
const TMPFS: &str = "[{type: tmpfs, target: /m#, tmpfs: {size: #m}}]";
const SUBPATH: &str = "[{type: volume, source: data, target: /m#, read_only: true, volume: {subpath: p#}}]";
const PIECES: &[&str] = &[
    " ",
    " ",
    " ",
    " ",
    "a",
    "2",
    "\\ ",
    "\\n",
    "\\t",
    "\\\\",
    "\\\"",
    "''",
    "\"\"",
    "'b \\n\"'",
    "\"c \\ d\\n';\"",
    "$$X",
    "`e 'f' \\n`",
    "x$$(g \"h\" \\t;)",
    "\t",
    "=",
    "*",
    "é",
    "\"(\"",
    ";",
    "&&",
    ">",
    "|",
];

pub struct Drawer(pub StdRng);

impl Drawer {
    fn pick(&mut self, choices: &[&str]) -> String {
        let chosen = choices.choose(&mut self.0).unwrap();
        chosen.chars().map(|next| if next == '#' { self.0.random_range('1'..='2') } else { next }).collect()
    }

    fn service(&mut self, name: &str, bases: &[&str], has: impl Fn(usize, bool) -> bool) -> String {
        let (mut text, extends) = (format!("  {name}:\n"), !bases.is_empty() && self.0.random_bool(0.5));
        for (key, forms) in KEYS {
            let is_due = ONCE_A_FILE.iter().position(|other| other == key).map(|nth| has(nth, extends));
            if is_due.unwrap_or_else(|| *key == "image" || self.0.random_bool(0.4)) {
                let mut value = self.pick(forms);
                if ["command", "entrypoint"].contains(key) && self.0.random_bool(0.6) {
                    value = format!("{:?}", String::from_iter((0..8).map(|_| self.pick(PIECES))));
                }
                let tag = if *key != "image" && self.0.random_bool(0.12) {
                    self.pick(&["!reset ", "!override "])
                } else {
                    String::new()
                };
                text += &format!("    {key}: {}{value}\n", if value == "null" { "" } else { &tag });
            }
        }
        if extends {
            text += &format!("    extends: {}\n", self.pick(bases));
        }
        text
    }

    /// Writes `compose.yaml`, `override.yaml` and what they lead to.
    pub fn project(&mut self, folder: &Path) {
        let write = |name: &str, text: String| {
            fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
            fs::write(folder.join(name), text).unwrap();
        };
        for place in [".", "base", "part"] {
            write(
                &format!("{place}/.env"),
                self.pick(&["V#=PLACE\nTAG=t#", "V#='PLACE $x'", ""]).replace("PLACE", place),
            );
            for (name, mounted) in [("a", "d1"), ("b", "d2")] {
                write(&format!("{place}/{mounted}/file"), String::new());
                write(
                    &format!("{place}/{name}.env"),
                    format!("FROM={place}/{name}\n{}\n", self.pick(&["E#=${V#}", "F#=$E#", "V#"])),
                );
            }
        }
        let far = "{file: base/common.yaml, service: b#}";
        let mut file = |name: &str, head: &str, services: &[(&str, &[&str])]| {
            let owners = ONCE_A_FILE.map(|_| services.choose(&mut self.0).unwrap().0);
            let has = |service, nth: usize, extends| owners[nth] == service && !(extends && name == "override.yaml");
            let services = String::from_iter(
                services.iter().map(|(name, bases)| self.service(name, bases, |nth, extends| has(*name, nth, extends))),
            );
            write(name, format!("{head}\n{services}"));
        };
        let head = "name: drawn\ninclude: [part/compose.yaml]\nvolumes: {data: }\nnetworks: {n1: , n2: }
secrets: {s1: {file: a.env}, s2: {file: b.env}}\nconfigs: {c1: {file: base/a.env}, c2: {file: base/b.env}}
services:\n  d1: {image: d}\n  d2: {image: d}";
        file("base/common.yaml", "services:", &[("b1", &[]), ("b2", &["b1"])]);
        file(
            "part/compose.yaml",
            "services:",
            &[("p1", &[]), ("p2", &["p1", "{file: ../base/common.yaml, service: b#}"])],
        );
        file("compose.yaml", head, &[("m1", &[far]), ("m2", &[far, "m1", "p1"]), ("m3", &["m#"]), ("p2", &[])]);
        file("override.yaml", "services:", &[("m1", &[far]), ("m2", &[far, "m1"]), ("m3", &[]), ("p1", &[far])]);
    }
}
