// Pays 1, 2, 3 and so on through any gateway. It checks that each payment is booked once and gets a
// receipt, that no deadline is early or late, and that the partition was felt and then got over.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

const (
	payments = 120
	deadline = 3 * time.Second
	// A gateway makes three attempts of 500 ms with 300 ms between them, less Node's rounding to milliseconds.
	gatewayPatience = 1790 * time.Millisecond
	leeway          = 500 * time.Millisecond
	outage          = 30 * time.Second
)

func check(ok bool, format string, arguments ...any) {
	if !ok {
		log.Fatalf(format, arguments...)
	}
}

// pay makes one attempt, and returns the ledger's balance if it succeeds.
func pay(amount int) (string, bool) {
	gateway := os.Args[1+rand.IntN(len(os.Args)-1)]
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), deadline)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "POST", fmt.Sprint(gateway, "/", amount), nil)
	check(err == nil, "%v", err)
	response, err := http.DefaultClient.Do(request)
	took := time.Since(start)
	if errors.Is(err, context.DeadlineExceeded) {
		check(deadline <= took && took < deadline+leeway, "our deadline came after %v", took)
	}
	if err != nil {
		log.Print(err)
		return "", false
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusGatewayTimeout {
		check(gatewayPatience <= took && took < gatewayPatience+leeway, "the gateway gave up after %v", took)
		log.Print(response.Status)
		return "", false
	}
	balance, err := io.ReadAll(response.Body)
	return strings.TrimSpace(string(balance)), err == nil
}

func collect(listener net.Listener, receipts chan<- int) {
	for {
		ledger, err := listener.Accept()
		check(err == nil, "%v", err)
		go func() {
			defer ledger.Close()
			var amount int
			if _, err := fmt.Fscanln(ledger, &amount); err == nil {
				receipts <- amount
				fmt.Fprintln(ledger, "ok")
			}
		}()
	}
}

func main() {
	listener, err := net.Listen("tcp", ":7001")
	check(err == nil, "%v", err)
	receipts := make(chan int)
	go collect(listener, receipts)

	go func() {
		for amount := 1; amount <= payments; amount++ {
			balance, ok := pay(amount)
			for backoff := 100 * time.Millisecond; !ok; backoff = min(2*backoff, time.Second) {
				time.Sleep(backoff)
				balance, ok = pay(amount)
			}
			check(balance == fmt.Sprint(amount*(amount+1)/2), "the balance after %d is %s", amount, balance)
			time.Sleep(500 * time.Millisecond)
		}
		receipts <- 0
	}()

	// Zero stands for the end of the payments.
	seen, last, silence := map[int]bool{}, time.Now(), time.Duration(0)
	for len(seen) <= payments {
		seen[<-receipts] = true
		silence, last = max(silence, time.Since(last)), time.Now()
	}
	check(silence > outage-time.Second, "the partition went unnoticed: the longest silence was %v", silence)
	check(silence < outage+2*deadline, "receipts stopped for %v", silence)
	fmt.Printf("%d payments booked once each, across a silence of %.1fs\n", payments, silence.Seconds())
}
