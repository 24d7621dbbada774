package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// Any node serves the methods of job control, from its own memory.
var (
	MethodReportJob  = NewMethod[*pb.JobReport, *pb.JobCommand](80, "ReportJob", RoleRead)
	MethodListJobs   = NewMethod[*pb.Empty, *pb.JobReports](81, "ListJobs", RoleRead)
	MethodControlJob = NewMethod[*pb.JobCommand, *pb.Empty](82, "ControlJob", RoleAdmin)
)

// The controller serves these methods, which need feature level 1. PreviewJobPass is UpdateJobPass as a dry run.
var (
	MethodUpdateJobPass  = NewMethod[*pb.JobPassUpdate, *pb.JobPass](83, "UpdateJobPass", RoleWrite)
	MethodPreviewJobPass = NewMethod[*pb.JobPassUpdate, *pb.JobPass](84, "PreviewJobPass", RoleRead)
)
