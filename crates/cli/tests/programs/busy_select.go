// Busy loops around a select, as kube-apiserver has at its start. What it prints shows where the runtime's generator was left.
package main

import (
	"fmt"
	"runtime"
	"time"
)

func ready() chan bool {
	channel := make(chan bool)
	close(channel)
	return channel
}

func after(delay time.Duration) chan bool {
	channel := make(chan bool)
	time.AfterFunc(delay, func() { close(channel) })
	return channel
}

func waitWithDefault(done, never chan bool) {
	for {
		select {
		case <-done:
			return
		case <-never:
		default:
		}
	}
}

func waitAmongReady(done, one, other, never chan bool) {
	for {
		select {
		case <-done:
			return
		case <-one:
		case <-other:
		case <-never:
		}
	}
}

var left int

// work looks like a wait under nearly every order of its cases, but ends by itself, and so takes no time.
func work(one, other chan bool) {
	for left = 400_000; left > 0; {
		select {
		case <-one:
		case <-one:
		case <-one:
		case <-other:
			left--
		}
	}
}

func show(one, other chan bool) {
	draws := ""
	for len(draws) < 64 {
		select {
		case <-one:
			draws += "0"
		case <-other:
			draws += "1"
		}
	}
	fmt.Println(time.Now().UnixNano(), draws)
}

func main() {
	runtime.LockOSThread()
	one, other, never := ready(), ready(), make(chan bool)
	waitWithDefault(after(6*time.Millisecond), never)
	show(one, other)
	waitAmongReady(after(6*time.Millisecond), one, other, never)
	show(one, other)
	start := time.Now()
	work(one, other)
	if took := time.Since(start); took > time.Millisecond {
		panic(took)
	}
	show(one, other)
}
