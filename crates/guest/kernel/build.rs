//! Lets the unit tests link. They never run the platform's code, but dropping a kernel object can name it,
//! and it names symbols that only the image's linker script defines.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    for symbol in ["__text_end", "__statics_start", "__statics_end"] {
        println!("cargo::rustc-link-arg=-Wl,--defsym={symbol}=main");
    }
}
