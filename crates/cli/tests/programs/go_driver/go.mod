module driver

go 1.22

require lockstep/guest v0.0.0

replace lockstep/guest => ../../../../../go
