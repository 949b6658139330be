package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"time"
)

const (
	runIDPlaceholder    = "{run_id}"
	maxGateAttemptCount = 3
)

var decisionExitCodes = []int{0, 1, 3} // pass, fail, inconclusive

type gateOutput struct {
	ExitCode int             `json:"exit_code"`
	Report   json.RawMessage `json:"report"`
}

// runGate executes r.gateCommand until it prints a decision. The latency includes failed attempts.
func runGate(r *run, recorder *recorder) *gateOutput {
	arguments := slices.Clone(r.gateCommand)
	arguments[slices.Index(arguments, runIDPlaceholder)] = r.RunID
	start := time.Now()
	for attempt := 0; ; attempt++ {
		var stderr bytes.Buffer
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Stderr = &stderr
		stdout, err := command.Output()
		exitCode := command.ProcessState.ExitCode()
		if slices.Contains(decisionExitCodes, exitCode) && json.Valid(stdout) {
			recorder.recordLatency("gate", r.label, start, 1)
			recorder.recordLatency("decision", r.label, *r.lastAcknowledgement.Load(), 1)
			return &gateOutput{exitCode, stdout}
		}
		if attempt+1 == maxGateAttemptCount {
			log.Fatalf("%q gave no decision in %d attempts: %v: %s", arguments, maxGateAttemptCount, err, &stderr)
		}
		recorder.handleFailure("gate", fmt.Errorf("exit code %d", exitCode), attempt, time.Now())
	}
}
