// A server that first computes without a single call while its timers run, and then has nothing to do for an hour.
package main

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"
)

var stop uint32

// spin keeps the same count in an integer and a floating-point register, which preemption must both leave alone.
func spin(intact chan<- bool) {
	count, same := 0, 0.0
	for atomic.LoadUint32(&stop) == 0 {
		count++
		same++
	}
	intact <- count > 0 && float64(count) == same
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	go http.Serve(listener, http.NotFoundHandler())

	intact := make(chan bool)
	go spin(intact)
	for i := 0; i < 5; i++ {
		time.Sleep(5 * time.Millisecond)
		runtime.GC()
	}
	atomic.StoreUint32(&stop, 1)
	if !<-intact {
		log.Fatal("a register changed under the loop")
	}

	if _, err := http.Get("http://" + listener.Addr().String()); err != nil {
		log.Fatal(err)
	}
	start := time.Now()
	time.Sleep(time.Hour)
	fmt.Println(time.Since(start).Truncate(time.Second), time.Now().Round(0).Sub(start).Round(time.Second))
}
