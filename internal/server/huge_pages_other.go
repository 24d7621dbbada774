//go:build !linux

package server

func adviseHugePages(int64) {}
