//! The program that every host process of a guest runs.
#![no_std]
#![no_main]

lockstep_platform::entry!(lockstep_kernel::run, lockstep_kernel::panicked);
