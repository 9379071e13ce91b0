//! Tests that drive the real `lockstep` binary. They are one program, so that they are linked once.
//! What their guests run is in the folders beside this one.

mod support;

mod assertions;
mod bad_input;
mod callers;
mod commands;
mod containers;
mod copies;
mod cores;
mod disk;
mod examples;
mod farm_failures;
mod farm_queue;
mod farm_requests;
mod farm_search;
mod farm_setup;
mod farm_shortages;
mod farm_storage;
mod farm_trunks;
mod faults;
mod fork;
mod host_faults;
mod host_signals;
mod hostile;
mod images;
mod inspect;
mod kept_trunks;
mod kubernetes;
mod members;
mod mounts;
mod netfilter;
mod network;
mod power_loss;
mod programs;
mod replay;
mod reports;
mod run;
mod search;
mod stored;
mod time;
mod timers;
mod uploads;
mod verdicts;
mod warps;
