#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
#include <math.h>
#define N 2000
static long now(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
int main(int c,char**v){char*cc=v[1];int bytes=atoi(v[2]),tick=atoi(v[3]),spin=atoi(v[4]),one=1;static char b[65536];int s[N],k[N];
int l=socket(AF_INET,SOCK_STREAM,0);struct sockaddr_in a={AF_INET,0,{htonl(0x7f000001)}};socklen_t n=sizeof a;setsockopt(l,6,TCP_CONGESTION,cc,strlen(cc));bind(l,(void*)&a,n);listen(l,99);getsockname(l,(void*)&a,&n);
for(int i=0;i<N;i++){k[i]=socket(AF_INET,SOCK_STREAM,0);setsockopt(k[i],6,TCP_CONGESTION,cc,strlen(cc));connect(k[i],(void*)&a,n);s[i]=accept(l,0,0);setsockopt(k[i],6,TCP_NODELAY,&one,4);setsockopt(s[i],6,TCP_NODELAY,&one,4);}
int child=!fork();cpu_set_t m;CPU_ZERO(&m);CPU_SET(8+child,&m);sched_setaffinity(0,sizeof m,&m);prctl(PR_SET_TIMERSLACK,1);
int e=epoll_create1(0);struct epoll_event ev[512];for(int i=0;i<N;i++){ev->events=EPOLLIN;ev->data.fd=child?k[i]:s[i];epoll_ctl(e,EPOLL_CTL_ADD,ev->data.fd,ev);}
long t=now(1),end=t+2000000000L,cpu=now(3),done=0;
while(now(1)<end){ if(child){while(t<now(1)&&t<end){write(k[rand()%N],b,40);t+=-log(1-drand48())*33000;done++;} long w=t-now(1);struct timespec d={0,spin||w<0?0:w};int r=epoll_pwait2(e,ev,512,&d,0);for(int i=0;i<r;i++)read(ev[i].data.fd,b,sizeof b);}
else{if(tick)usleep(tick);int r=epoll_wait(e,ev,512,10);for(int i=0;i<r;i++)read(ev[i].data.fd,b,999);for(int i=0;i<r;i++)write(ev[i].data.fd,b,bytes);done+=r;}}
if(!child)printf("%s %d B tick %d spin %d: %.1f us (%ld)\n",cc,bytes,tick,spin,(now(3)-cpu)/1e3/done,done);}
