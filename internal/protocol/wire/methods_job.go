package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// Any node serves the methods of job control, from its own memory.
var (
	MethodReportJob  = NewMethod[*pb.JobReport, *pb.JobCommand](80, "ReportJob", RoleRead)
	MethodListJobs   = NewMethod[*pb.Empty, *pb.JobReports](81, "ListJobs", RoleRead)
	MethodControlJob = NewMethod[*pb.JobCommand, *pb.Empty](82, "ControlJob", RoleAdmin)
)

// The controller serves the records of jobs, from feature level 2.
var (
	MethodUpdateJob  = NewMethod[*pb.JobUpdate, *pb.JobStatus](170, "UpdateJob", RoleWrite)
	MethodPreviewJob = NewMethod[*pb.JobUpdate, *pb.JobStatus](171, "PreviewJob", RoleRead)
)

// Any node refuses these methods of release 0.3.0 with an explanation.
var (
	MethodUpdateJobPass  = NewMethod[*pb.Empty, *pb.Empty](83, "UpdateJobPass", RoleWrite)
	MethodPreviewJobPass = NewMethod[*pb.Empty, *pb.Empty](84, "PreviewJobPass", RoleRead)
)
