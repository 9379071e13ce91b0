// Asks the host for its core, in assembly.
package main

func core() uint32

func main() { println(core()) }
