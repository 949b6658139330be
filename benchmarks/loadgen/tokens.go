package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"log"
	"strconv"
	"time"
)

const tokenLifetime = 12 * time.Hour

// tokenSigner creates the submit tokens of forkline.tokens.
type tokenSigner struct {
	key         []byte
	isPerWorker bool
	expiresAt   int64 // Unix seconds
}

// newTokenSigner returns nil if submissions carry the plan's own token.
func newTokenSigner(plan *Plan) *tokenSigner {
	if plan.SubmitTokens == "none" {
		return nil
	}
	if plan.SubmitTokens != "run" && plan.SubmitTokens != "worker" {
		log.Fatalf("submit_tokens must be none, run or worker, got %q", plan.SubmitTokens)
	}
	key := signMessage([]byte(plan.Secret), []byte("forkline token signing key"))
	return &tokenSigner{key, plan.SubmitTokens == "worker", time.Now().Add(tokenLifetime).Unix()}
}

func signMessage(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// appendToken appends the token of worker. Those of one run differ in the fraction of their expiry.
func (s *tokenSigner) appendToken(buffer []byte, runID string, worker int) []byte {
	claims := append(append(append(make([]byte, 0, 192), `["submit","`...), runID...), `",`...)
	claims = append(strconv.AppendInt(claims, s.expiresAt, 10), '.')
	if !s.isPerWorker {
		worker = 0
	}
	claims = append(strconv.AppendInt(claims, int64(1_000_000+worker), 10), ']')
	start := len(buffer)
	buffer = base64.RawURLEncoding.AppendEncode(append(buffer, "fl1."...), claims)
	signature := signMessage(s.key, buffer[start:])
	return base64.RawURLEncoding.AppendEncode(append(buffer, '.'), signature)
}
