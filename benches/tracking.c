#define _GNU_SOURCE
#include <stdio.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <fcntl.h>
#include <signal.h>
#include <time.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <sys/syscall.h>
#include <linux/userfaultfd.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
#define T(n,x) {double a=now();x;printf("%-50s %9.0f us\n",n,now()-a);}
enum{N=200<<20};
static void segv(int s,siginfo_t*i,void*c){mprotect((void*)((uintptr_t)i->si_addr&~65535ul),65536,3);}
static void trap(int s){}
static char*m(){char*p=mmap(0,N+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);return p+(-(uintptr_t)p%(2<<20));}
static void touch(char*p,size_t n){for(size_t i=0;i<n;i+=4096)((volatile char*)p)[i]=1;}
int main(){char*p=m();T("first touch of 200 MB",touch(p,N));
struct sigaction sa={.sa_sigaction=segv,.sa_flags=SA_SIGINFO};sigaction(SIGSEGV,&sa,0);
T("mprotect guard 200 MB",mprotect(p,N,1));T("write 40 MB through 64K lifts",touch(p,N/5));T("guard again",mprotect(p,N,1));mprotect(p,N,3);
int u=syscall(SYS_userfaultfd,1);struct uffdio_api api={UFFD_API,1<<15|1<<13};
if(u<0||ioctl(u,UFFDIO_API,&api))perror("userfaultfd");else{
struct uffdio_register r={{(uintptr_t)p,N},UFFDIO_REGISTER_MODE_WP};if(ioctl(u,UFFDIO_REGISTER,&r))perror("reg");
int f=open("/proc/self/pagemap",0);static uint64_t v[3*4096];uint64_t q[12]={96,1,(uintptr_t)p,(uintptr_t)p+N,0,(uintptr_t)v,4096,0,0,2,0,2};
T("scan and protect 200 MB",if(ioctl(f,0xc0606610,q)<0)perror("scan"));T("write 40 MB through async faults",touch(p,N/5));T("scan again",ioctl(f,0xc0606610,q));close(u);}
T("fork, small pages",if(!fork())_exit(0));wait(0);T("  rewrite",touch(p,N));
T("collapse 200 MB",if(madvise(p,N,25))perror("collapse"));
T("collapse again",madvise(p,N,25));
T("fork, huge pages",if(!fork()){usleep(900000);_exit(0);});T("  write 40 MB after",touch(p,N/5));wait(0);
p=m();madvise(p,N,MADV_HUGEPAGE);T("first touch, huge",touch(p,N));
p=m();T("populate small",madvise(p,N,23));
timer_t t;timer_create(CLOCK_MONOTONIC,0,&t);struct itimerspec on={{0,0},{0,250000}},off={0};signal(SIGALRM,trap);
T("1000 timers set and cancelled",for(int i=0;i<1000;i++){timer_settime(t,0,&on,0);timer_settime(t,0,&off,0);});
signal(SIGTRAP,trap);T("1000 steps",asm volatile("pushfq;orq $256,(%rsp);popfq;.rept 1000\nnop\n.endr\npushfq;andq $~256,(%rsp);popfq"));
}
