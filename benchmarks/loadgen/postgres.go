package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"log"
)

const (
	insertStatement = "INSERT INTO records VALUES ($1, $2)"
	copyStatement   = "COPY records FROM STDIN (FORMAT binary)"
	copyHeader      = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
)

// postgres speaks protocol 3.0 to a server with trust authentication. It only stores records:
// a prepared INSERT for one, binary COPY for several, each in one round trip and one transaction.
type postgres struct{}

func (postgres) createRun(*RunSpec) []string           { return nil }
func (postgres) probe(*connection, string) error       { return nil }
func (postgres) pollRun(*run)                          {}
func (postgres) sealRun(context.Context, *run, string) {}

// appendSized appends a 32-bit length and then the content. The length counts extraSize more bytes.
func appendSized(buffer []byte, extraSize int, appendContent func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendContent(append(buffer, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4+extraSize))
	return buffer
}

func appendMessage(buffer []byte, kind, content string) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, kind...), uint32(len(content)+4))
	return append(buffer, content...)
}

// appendRow appends a column count and the values, which Bind and binary COPY encode alike.
func appendRow(buffer []byte, spec *RunSpec, worker int) []byte {
	buffer = appendSized(append(buffer, 0, 2), 0, func(b []byte) []byte { return append(b, spec.RunID...) })
	return appendSized(buffer, 0, func(b []byte) []byte { return appendBinaryRecord(b, spec, worker) })
}

func (p postgres) startSession(c *connection) error {
	startup := appendMessage(nil, "", "\x00\x03\x00\x00user\x00postgres\x00\x00")
	prepare := appendMessage(appendMessage(nil, "P", "insert\x00"+insertStatement+"\x00\x00\x00"), "S", "")
	for _, request := range [][]byte{startup, prepare} {
		if _, err := c.Write(request); err != nil {
			return err
		}
		if err := p.readReply(c.reader, nil); err != nil {
			return err
		}
	}
	return nil
}

func (postgres) appendRequest(buffer []byte, spec *RunSpec, workers []int) []byte {
	if len(workers) == 1 {
		buffer = appendSized(append(buffer, 'B'), 4, func(b []byte) []byte {
			b = append(b, "\x00insert\x00\x00\x01\x00\x01"...) // unnamed portal, binary parameters
			return append(appendRow(b, spec, workers[0]), 0, 0)
		})
		return appendMessage(appendMessage(buffer, "E", "\x00\x00\x00\x00\x00"), "S", "")
	}
	buffer = appendMessage(buffer, "Q", copyStatement+"\x00")
	buffer = appendSized(append(buffer, 'd'), 4, func(b []byte) []byte {
		b = append(b, copyHeader...)
		for _, worker := range workers {
			b = appendRow(b, spec, worker)
		}
		return append(b, 0xff, 0xff)
	})
	return appendMessage(buffer, "c", "")
}

// readReply reads through ReadyForQuery, which follows the commit.
func (postgres) readReply(reader *bufio.Reader, _ *run) error {
	var header [5]byte
	for header[0] != 'Z' {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		content := make([]byte, binary.BigEndian.Uint32(header[1:])-4)
		if _, err := io.ReadFull(reader, content); err != nil {
			return err
		}
		if header[0] == 'E' {
			log.Fatalf("PostgreSQL error: %q", content)
		}
	}
	return nil
}
